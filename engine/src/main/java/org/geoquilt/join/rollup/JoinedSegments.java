package org.geoquilt.join.rollup;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.JoinContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.DeletedRows;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * Divides the rows that one task's {@link RollupPlan} joins into those that rollups have, and those
 * that are joined afresh.
 *
 * <p>Of an inner join's side, rollups have the <em>old</em> rows: those whose ids are no greater
 * than any in its large segments. So a load spoils no rollup. Of shapes that probe, they have the
 * <em>inner</em> ones, all of whose matches are on this worker or in its rims.
 */
final class JoinedSegments {
  /** A segment is large if it has this share of the rows of its table's largest. */
  private static final int LARGEST_TO_LARGE = 4;

  /** Some rows to join afresh. */
  record Term(JoinChain chain, JoinContext task) {}

  /**
   * All that the rollups depend on of one edge's side.
   *
   * @param greatestId of its old rows
   * @param splits those that may have old rows
   * @param hasLater whether it may have other rows
   */
  private record Side(StoredTable table, long greatestId, List<Split> splits, boolean hasLater) {}

  /** What a key says of one of those splits. */
  private record SplitKey(
      int edge, Object segment, KeyRanges keys, long greatestId, HashCode dead) {}

  /** A segment's shapes, by whether they reach beyond some keys. The sets are shared. */
  private record Masks(BitSet inner, BitSet outer) {}

  private record MasksKey(KeyRanges region) {}

  private final RollupPlan plan;
  private final JoinContext task;
  private final List<Side> sides = new ArrayList<>();
  private final List<SplitKey> keys = new ArrayList<>();

  /** The keys at which shapes that probe find all their matches. */
  private final KeyRanges region;

  /**
   * The edge whose deleted rows the cells have too, so that a deletion spoils no rollup. It is the
   * pivot, unless a slow expression could tell by a timeout what those rows were.
   */
  private final int withDeletedRows;

  JoinedSegments(RollupPlan plan, JoinContext task) {
    this.plan = plan;
    this.task = task;
    withDeletedRows = plan.cellRows.isCheap() ? plan.pivot : RollupPlan.NONE;
    KeyRanges held = KeyRanges.ALL;
    for (JoinEdge edge : plan.chain.edges()) {
      int position = sides.size();
      Side side = sideOf(edge, position == plan.bridge);
      sides.add(side);
      held = edge.readsRims() ? held.intersection(side.table.view.held()) : held;
      for (Split split : side.splits) {
        // Each task looks whether the pivot's rows are live.
        DeletedRows dead =
            position == withDeletedRows
                ? StoredTable.ofOtherVersions(split)
                : side.table.deleted(split);
        keys.add(
            new SplitKey(
                position,
                task.context.memory().cache().identity(split.segment()),
                split.ranges(),
                Math.min(side.greatestId, split.segment().greatestRowId()),
                dead.fingerprint()));
      }
    }
    region = held;
  }

  private Side sideOf(JoinEdge edge, boolean isBridge) {
    StoredTable table = task.tableOf(edge);
    List<Split> all = nonEmpty(table);
    List<Split> own = nonEmpty(task.table(table.id));
    int most = own.stream().mapToInt(split -> split.segment().ownRows()).max().orElse(0);
    List<Split> large =
        own.stream().filter(split -> split.segment().ownRows() >= most / LARGEST_TO_LARGE).toList();
    if (isBridge) {
      return new Side(table, Long.MAX_VALUE, large, large.size() < all.size());
    } else if (edge.kind() != JoinKind.INNER || large.isEmpty()) {
      return new Side(table, Long.MAX_VALUE, all, false);
    }
    long id =
        large.stream().mapToLong(split -> split.segment().greatestRowId()).max().orElseThrow();
    return new Side(
        table,
        id,
        all.stream().filter(split -> split.segment().leastRowId() <= id).toList(),
        all.stream().anyMatch(split -> split.segment().greatestRowId() > id));
  }

  private static List<Split> nonEmpty(StoredTable table) {
    return table.view.rows().stream().filter(split -> split.segment().rows() > 0).toList();
  }

  /**
   * Returns what the rollup of some rows depends on besides them.
   *
   * @param probed the keys at which those rows may have matches. A shape is present at the key of
   *     every point that it matches, so the chunks that stay in a move may keep their rollups
   */
  List<Object> keyFor(KeyRanges probed) {
    List<Object> key = new ArrayList<>(List.of(region));
    for (SplitKey each : keys) {
      KeyRanges near = each.edge == plan.pivot ? each.keys : each.keys.intersection(probed);
      if (!near.isEmpty() || each.edge == plan.pivot) {
        key.add(new SplitKey(each.edge, each.segment, near, each.greatestId, each.dead));
      }
    }
    return key;
  }

  /** Returns the segments of the pivot. A shape's position has its place here, and then its row. */
  List<Segment> pivotSegments() {
    return Lists.transform(sides.get(plan.pivot).splits, Split::segment);
  }

  /**
   * Returns a scan of only the chain's inner shapes, or only the others. A shape that may be in
   * another of the worker's segments too is not inner, or it could be counted in each.
   */
  SegmentScan scannedShapes(SegmentScan scan, boolean inner) {
    return shapes(scan, scan.isAllOfItsPart ? region : region.intersection(scan.ranges), inner);
  }

  private SegmentScan shapes(SegmentScan scan, KeyRanges keys, boolean inner) {
    Masks masks = masks(scan.table, scan.segment, keys);
    return masks.outer.isEmpty()
        ? inner ? scan : null
        : scan.without(inner ? masks.outer : masks.inner);
  }

  private Masks masks(StoredTable table, Segment segment, KeyRanges region) {
    Supplier<Masks> make =
        () -> {
          BitSet inner = BitSet.valueOf(table.derived(segment).shapesWithin(region));
          BitSet outer = new BitSet();
          for (int row = inner.nextClearBit(0);
              row < segment.rows();
              row = inner.nextClearBit(row + 1)) {
            (segment.form(row) == SpatialForm.PLACELESS ? inner : outer).set(row);
          }
          return new Masks(inner, outer);
        };
    return task.context
        .memory()
        .cache()
        .value(
            segment,
            new MasksKey(region),
            make,
            _ -> segment.rows() / 4 + 2L * Long.BYTES * region.size());
  }

  /** Returns null, or a scan of the bridge's rows that rollups have, or of the others. */
  private SegmentScan ofBridge(SegmentScan scan, boolean kept) {
    boolean isLarge =
        sides.get(plan.bridge).splits.stream()
            .anyMatch(split -> split.segment().equals(scan.segment));
    return isLarge ? shapes(scan, region, kept) : kept ? null : scan;
  }

  /**
   * Returns the rows that cells are made of.
   *
   * @param local a context that asks no other worker
   * @param driver restricts the chain's scan
   */
  Term ofCells(JoinContext local, UnaryOperator<SegmentScan> driver) {
    JoinChain chain = plan.cellRows;
    JoinContext restricted = local.restricting(chain.scan(), driver);
    for (int edge = 0; edge < sides.size(); edge++) {
      if (sides.get(edge).hasLater && edge != plan.bridge) {
        long id = sides.get(edge).greatestId;
        chain = chain.withEdge(edge, JoinChain.withRowIds(chain.edges().get(edge), "<=", id));
      }
      Scan scan = JoinChain.sideOf(chain.edges().get(edge)).scan();
      if (edge == withDeletedRows) {
        restricted = restricted.restricting(scan, SegmentScan::withDeletedRows);
      } else if (edge == plan.bridge) {
        restricted = restricted.restricting(scan, each -> ofBridge(each, true));
      }
    }
    return new Term(chain, restricted);
  }

  /**
   * Returns the joins that rollups leave out of the scanned rows that they have. Each is that of
   * one side's other rows with the kept rows of the sides before it, and all rows of those after.
   *
   * @param driver restricts the chain's scan to those rows
   */
  List<Term> laterTerms(UnaryOperator<SegmentScan> driver) {
    List<Term> terms = new ArrayList<>();
    JoinChain chain = plan.original;
    JoinContext restricted = task.restricting(chain.scan(), driver);
    if (plan.bridge != RollupPlan.NONE) {
      Side bridge = sides.get(plan.bridge);
      if (bridge.hasLater
          || bridge.splits.stream()
              .anyMatch(split -> !masks(bridge.table, split.segment(), region).outer.isEmpty())) {
        Scan scan = JoinChain.sideOf(chain.edges().get(plan.bridge)).scan();
        terms.add(new Term(chain, restricted.restricting(scan, each -> ofBridge(each, false))));
        restricted = restricted.restricting(scan, each -> ofBridge(each, true));
      }
    }
    for (int edge = 0; edge < sides.size(); edge++) {
      if (sides.get(edge).hasLater && edge != plan.bridge) {
        terms.add(new Term(withRowIds(chain, edge, ">"), restricted));
        chain = withRowIds(chain, edge, "<=");
      }
    }
    return terms;
  }

  /** Restricts the side of an edge of the flat chain, in a chain that has the original's form. */
  private JoinChain withRowIds(JoinChain chain, int edge, String comparison) {
    long id = sides.get(edge).greatestId;
    boolean isAfterBridge = plan.bridge != RollupPlan.NONE && edge > plan.bridge;
    int position = isAfterBridge ? edge - 1 : edge;
    JoinEdge outer = chain.edges().get(position);
    if (!isAfterBridge || edge != plan.pivot) {
      return chain.withEdge(position, JoinChain.withRowIds(outer, comparison, id));
    }
    JoinEdge nested = JoinChain.withRowIds(plan.pivotEdge(), comparison, id);
    // A subjoin that the gateway has run beforehand has all the pivot's rows.
    JoinSide bridge =
        JoinChain.sideOf(outer)
            .withEdges(List.of(nested))
            .withMaterialized(JoinSide.MaterializedSubjoin.NONE);
    return chain.withEdge(position, outer.withSide(bridge));
  }
}
