package org.geoquilt.join.rollup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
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
import org.geoquilt.operator.memory.DerivedDataCache;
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

  private static final int LARGEST_TO_SHARD = 256;
  private static final int BYTES_A_SPLIT_KEY = 128;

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

  /**
   * What a key says of one of those splits.
   *
   * @param outer the digest of the segment's {@link Masks} if the side is the bridge, or else null
   */
  private record SplitKey(
      int edge, Object segment, KeyRanges keys, long greatestId, HashCode dead, HashCode outer) {
    SplitKey at(int otherEdge, KeyRanges otherKeys) {
      return new SplitKey(otherEdge, segment, otherKeys, greatestId, dead, outer);
    }
  }

  /** The key under which the digest of some splits' rows is cached. */
  private record DigestKey(List<SplitKey> splits) {}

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

  /** Of the scanned table, and then of each side. */
  final List<Object> lineages = new ArrayList<>();

  private long sideRows;

  JoinedSegments(RollupPlan plan, JoinContext task) {
    this.plan = plan;
    this.task = task;
    lineages.add(task.context.lineageOf(plan.chain.scan().table()));
    KeyRanges held = KeyRanges.ALL;
    for (JoinEdge edge : plan.chain.edges()) {
      Side side =
          sides.size() == plan.pivot
              ? new Side(task.tableOf(edge), Long.MAX_VALUE, List.of(), false)
              : sideOf(edge, sides.size() == plan.bridge);
      sides.add(side);
      lineages.add(task.context.lineageOf(side.table.id));
      held = edge.readsRims() ? held.intersection(side.table.view.held()) : held;
    }
    region = held;
    for (int edge = 0; edge < sides.size(); edge++) {
      Side side = sides.get(edge);
      for (Split split : side.splits) {
        Segment segment = split.segment();
        sideRows += segment.ownRows();
        keys.add(
            new SplitKey(
                edge,
                task.context.memory().cache().identity(segment),
                split.ranges(),
                Math.min(side.greatestId, segment.greatestRowId()),
                side.table.deleted(split).fingerprint(),
                edge == plan.bridge ? masks(side.table, segment, region).digest : null));
      }
    }
  }

  private Side sideOf(JoinEdge edge, boolean isBridge) {
    StoredTable table = task.tableOf(edge);
    List<Split> all = nonEmpty(table);
    List<Split> own = nonEmpty(task.table(table.id));
    int most = own.stream().mapToInt(split -> split.segment().ownRows()).max().orElse(0);
    if (isBridge) {
      List<Split> lasting =
          own.stream().filter(split -> lasts(split.segment(), own, most)).toList();
      return new Side(table, Long.MAX_VALUE, lasting, lasting.size() < all.size());
    }
    List<Split> large =
        own.stream().filter(split -> split.segment().ownRows() >= most / LARGEST_TO_LARGE).toList();
    if (edge.kind() != JoinKind.INNER || large.isEmpty()) {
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

  /** A shard that a move has brought is small, but it is the largest at its own keys. */
  private static boolean lasts(Segment segment, List<Split> all, int mostRows) {
    return segment.ownRows() >= mostRows / LARGEST_TO_SHARD
        && all.stream()
            .noneMatch(
                other ->
                    segment.ownRows() < other.segment().ownRows() / LARGEST_TO_LARGE
                        && other.ranges().intersects(segment.coverage()));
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
  Object keyFor(KeyRanges probed) {
    return splitsAt(probed);
  }

  private List<SplitKey> splitsAt(KeyRanges probed) {
    List<SplitKey> splits = new ArrayList<>();
    for (SplitKey each : keys) {
      KeyRanges near = each.keys.intersection(probed);
      if (!near.isEmpty()) {
        splits.add(each.at(each.edge, near));
      }
    }
    return splits;
  }

  /**
   * Returns the same in terms of the sides' rows, whatever segments those are in. It is null if the
   * points are too few to pay for reading the rows' ids.
   */
  HashCode digestFor(Segment points, KeyRanges probed) {
    if (!task.context.takesFastPath(points.ownRows() >= sideRows)) {
      return null;
    }
    List<SplitKey> splits = splitsAt(probed);
    Hasher all = Hashing.sha256().newHasher().putUnencodedChars(lineages.toString());
    for (int edge = 0; edge < sides.size(); edge++) {
      all.putBytes(digestOf(edge, splits, points, probed).asBytes());
    }
    return all.hash();
  }

  /** Plans that have the same side share its digest, whichever edge it is. */
  private HashCode digestOf(int edge, List<SplitKey> splits, Segment points, KeyRanges probed) {
    List<SplitKey> own =
        splits.stream()
            .filter(each -> each.edge == edge)
            .map(each -> each.at(0, each.keys))
            .toList();
    long bytes = own.size() * (BYTES_A_SPLIT_KEY + 2L * Long.BYTES * probed.size());
    DerivedDataCache cache = task.context.memory().cache();
    return cache.value(points, new DigestKey(own), () -> readDigest(edge, probed), _ -> bytes);
  }

  private HashCode readDigest(int edge, KeyRanges probed) {
    Side side = sides.get(edge);
    SideDigest digest = new SideDigest();
    for (Split split : side.splits) {
      KeyRanges near = split.ranges().intersection(probed);
      if (!near.isEmpty()) {
        task.context.checkpoint();
        BitSet leftOut =
            edge == plan.bridge ? masks(side.table, split.segment(), region).outer : new BitSet();
        digest.add(side.table, split, near, side.greatestId, leftOut);
      }
    }
    return digest.finish();
  }

  /** Returns what the rollup of all the inner shapes of a scanned segment depends on. */
  Object keyFor(SegmentScan scan) {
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
