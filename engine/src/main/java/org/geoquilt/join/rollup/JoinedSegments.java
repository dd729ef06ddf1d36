package org.geoquilt.join.rollup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.JoinContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * Divides the rows that one task's {@link RollupPlan} joins into those that rollups have, and those
 * that are joined afresh.
 *
 * <p>Rollups follow the pivot's {@linkplain PivotShapes shapes} themselves, so none of its segments
 * matters here. Of any other inner join's side, they have the <em>old</em> rows: those whose ids
 * are no greater than any in its large segments. So a load spoils no rollup. Of shapes that probe,
 * they have the <em>inner</em> ones, all of whose matches are on this worker or in its rims.
 */
final class JoinedSegments {
  /** A segment is large if it has this share of the rows of its table's largest. */
  private static final int LARGEST_TO_LARGE = 4;

  /** More new shapes are joined with whole chunks, since they leave few rows untouched. */
  private static final int MOST_PLACED_SHAPES = 1 << 10;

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

  /**
   * A segment's shapes, by whether they reach beyond some keys. The sets are shared. Rims grow with
   * each new shape on the border, and keys name the digest so that this alone spoils no rollup.
   */
  private record Masks(BitSet inner, BitSet outer, HashCode digest) {}

  private record MasksKey(KeyRanges region) {}

  private final RollupPlan plan;
  private final JoinContext task;
  private final List<Side> sides = new ArrayList<>();
  private final List<SplitKey> keys = new ArrayList<>();

  /** The keys at which shapes that probe find all their matches. */
  private final KeyRanges region;

  /** The digests of the masks of the bridge's large segments. */
  private final List<HashCode> bridgeMasks = new ArrayList<>();

  JoinedSegments(RollupPlan plan, JoinContext task) {
    this.plan = plan;
    this.task = task;

    KeyRanges held = KeyRanges.ALL;
    for (JoinEdge edge : plan.chain.edges()) {
      int position = sides.size();
      Side side =
          position == plan.pivot
              ? new Side(task.tableOf(edge), Long.MAX_VALUE, List.of(), false)
              : sideOf(edge, position == plan.bridge);
      sides.add(side);
      held = edge.readsRims() ? held.intersection(side.table.view.held()) : held;
      for (Split split : side.splits) {

        keys.add(
            new SplitKey(
                position,
                task.context.memory().cache().identity(split.segment()),
                split.ranges(),
                Math.min(side.greatestId, split.segment().greatestRowId()),
                side.table.deleted(split).fingerprint()));
      }
    }
    region = held;
    if (plan.bridge != RollupPlan.NONE) {
      Side bridge = sides.get(plan.bridge);
      bridge.splits.forEach(
          split -> bridgeMasks.add(masks(bridge.table, split.segment(), region).digest));
    }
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
    List<Object> key = new ArrayList<>(bridgeMasks);
    for (SplitKey each : keys) {
      KeyRanges near = each.keys.intersection(probed);
      if (!near.isEmpty()) {
        key.add(new SplitKey(each.edge, each.segment, near, each.greatestId, each.dead));
      }
    }
    return key;
  }

  /** Returns the same for all the inner shapes of a scanned segment. */
  List<Object> keyFor(SegmentScan scan) {
    HashCode inner = masks(scan.table, scan.segment, keysOfInner(scan)).digest;
    // Which pairs a task reports depends on its ranges, even for a shape with its home elsewhere.
    return List.of(keyFor(KeyRanges.ALL), inner, task.context.ranges(), scan.ranges);
  }

  /** Returns the keys outside which no scanned point is joined to these shapes of the pivot. */
  KeyRanges reachOf(BitSet shapes, PivotShapes pivot) {
    if (shapes.cardinality() > MOST_PLACED_SHAPES) {
      return KeyRanges.ALL;
    }
    List<Cell> cells = new ArrayList<>();
    for (Box box : pivot.boxesOf(shapes)) {
      cells.addAll(Cell.covering(plan.bridge == RollupPlan.NONE ? box : bridgedFrom(box), 2));
    }
    return KeyRanges.of(cells);
  }

  /** Returns a box around all the bridge's shapes that may meet one. */
  private Box bridgedFrom(Box box) {
    Box[] around = {Box.EMPTY};
    for (Split split : sides.get(plan.bridge).splits) {
      task.context.checkpoint();
      SegmentIndex.of(split.segment())
          .search(split.segment(), box::intersects, (_, own) -> around[0] = around[0].union(own));
    }
    return around[0];
  }

  /**
   * Returns a scan of only the chain's inner shapes, or only the others. A shape that may be in
   * another of the worker's segments too is not inner, or it could be counted in each.
   */
  SegmentScan scannedShapes(SegmentScan scan, boolean inner) {
    return shapes(scan, keysOfInner(scan), inner);
  }

  private KeyRanges keysOfInner(SegmentScan scan) {
    return scan.isAllOfItsPart ? region : region.intersection(scan.ranges);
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
          return new Masks(inner, outer, Hashing.sha256().hashBytes(outer.toByteArray()));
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
   * @param ofPivot restricts the pivot's
   */
  Term ofCells(
      JoinContext local, UnaryOperator<SegmentScan> driver, UnaryOperator<SegmentScan> ofPivot) {
    JoinChain chain = plan.cellRows;
    JoinContext restricted = local.restricting(chain.scan(), driver);
    for (int edge = 0; edge < sides.size(); edge++) {
      if (sides.get(edge).hasLater && edge != plan.bridge) {
        long id = sides.get(edge).greatestId;
        chain = chain.withEdge(edge, JoinChain.withRowIds(chain.edges().get(edge), "<=", id));
      }
      Scan scan = JoinChain.sideOf(chain.edges().get(edge)).scan();
      if (edge == plan.pivot) {
        restricted = restricted.restricting(scan, ofPivot);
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
    int position = plan.bridge != RollupPlan.NONE && edge > plan.bridge ? edge - 1 : edge;
    return chain.withEdge(
        position,
        JoinChain.withRowIds(chain.edges().get(position), comparison, sides.get(edge).greatestId));
  }
}
