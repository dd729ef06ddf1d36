package org.geoquilt.join;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.GeometryIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.join.probe.SidePages;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * A semi-join reduction (Yannakakis) of stored shapes, before they probe an edge that drops the
 * rows with no match. The live rows of the edge's side lead to the shapes that they intersect,
 * through the join index in the opposite direction, and all other shapes are removed unread.
 *
 * <p>It may keep too many shapes, but never too few: one that reaches beyond what is held here is
 * always kept. It asks no other worker. See journal/sides-and-late-loads.md.
 */
final class SemiJoinReduction {
  /** Filtering this many rows of the side costs less than one probe does. */
  private static final int FILTERED_ROWS_A_PROBE = 16;

  /** Following a live row costs about as much as so many probes that find nothing. */
  private static final int PROBES_A_LIVE_ROW = 4;

  /** Live rows that cover more of their extent than this leave too few shapes to remove. */
  private static final double DENSE = 0.5;

  private final FilteredSegmentIndex probes;
  private final Segment segment;
  private final TaskContext context;
  private final PairList pairs = new PairList();

  /** A bit for each shape that may have a match. */
  private final long[] kept;

  private SemiJoinReduction(FilteredSegmentIndex probes, LookupSource side, TaskContext context) {
    this.probes = probes;
    this.context = context;
    segment = probes.scan.segment;
    kept = probes.scan.table.derived(segment).shapesWithin(side.held()).clone();
    for (int word = 0; word < kept.length; word++) {
      kept[word] = ~kept[word];
    }
  }

  /** Whether a probe's match along the edge is needed, and is a stored row that it intersects. */
  static boolean suits(JoinEdge edge) {
    return edge.needsMatch()
        && edge.side() instanceof JoinSide.IndexedSide
        && edge.predicate().reach() == Reach.INTERSECTION;
  }

  /**
   * Reduces the live rows of a segment of shapes, if that is likely to pay, and returns whether it
   * did.
   *
   * @param candidates about how many of them would probe otherwise
   */
  static boolean reduce(
      FilteredSegmentIndex probes,
      int candidates,
      JoinEdge edge,
      LookupSource side,
      TaskContext context) {
    List<SideIndex> beside =
        side.indexes().stream()
            .filter(each -> each.scan().ranges.intersects(probes.scan.ranges))
            .toList();
    long rows = beside.stream().mapToLong(each -> each.scan().segment.ownRows()).sum();
    if (!side.srids().accepts(probes.scan.segment.srids())
        || !context.takesFastPath(rows <= (long) FILTERED_ROWS_A_PROBE * candidates)) {
      return false;
    }
    long live = 0;
    for (SideIndex each : beside) {
      if (each instanceof SubjoinSide nested) {
        nested.reduce(Math.min(candidates, each.scan().segment.ownRows()));
      }
      live += stored(each).live.count();
    }
    // The side may leave out segments, which count in the cover of its table.
    long allRows =
        beside.isEmpty()
            ? 0
            : beside.getFirst().scan().table.view.rows().stream()
                .filter(split -> split.ranges().intersects(probes.scan.ranges))
                .mapToLong(split -> split.segment().ownRows())
                .sum();
    double cover = ((JoinSide.IndexedSide) edge.side()).geometry().cover();
    if (!context.takesFastPath(
        PROBES_A_LIVE_ROW * live <= candidates && cover * live <= DENSE * allRows)) {
      return false;
    }
    SemiJoinReduction reduction = new SemiJoinReduction(probes, side, context);
    side.indexes().forEach(each -> reduction.keepMatchesOf(stored(each)));
    probes.live.retainOnly(reduction.kept);
    return true;
  }

  /**
   * Reduces the live rows of a segment of shapes to those whose runs lie near a broadcast side,
   * such as a window.
   *
   * @param table what is known of the shapes
   */
  static void reduceByBoxes(
      FilteredSegmentIndex probes, GeometrySummary table, JoinEdge edge, LookupSource side) {
    Segment segment = probes.scan.segment;
    if (!side.pages().equals(SidePages.NONE) || !side.srids().accepts(segment.srids())) {
      return;
    }
    // An edge on the spheroid may leave its shape's box.
    Reach reach = edge.predicate().reach() == Reach.GEODESIC ? Reach.GEODESIC : Reach.INTERSECTION;
    EnvelopeExpansion bulges = new EnvelopeExpansion(reach, table);
    GeometryIndex windows = side.indexes().getFirst().geometries();
    Box[] boxes =
        Arrays.stream(windows.search(_ -> true))
            .mapToObj(row -> bulges.of(windows.reach(row), 0, 0))
            .toArray(Box[]::new);
    long[] kept =
        Arrays.copyOf(
            probes.scan.table.derived(segment).giants().toLongArray(),
            Math.ceilDiv(segment.rows(), Long.SIZE));
    keepRunsNear(segment, boxes, kept);
    probes.live.retainOnly(kept);
  }

  private static FilteredSegmentIndex stored(SideIndex side) {
    return (FilteredSegmentIndex) side.geometries();
  }

  private void keepMatchesOf(FilteredSegmentIndex side) {
    if (!side.mayHaveLiveRowsIn(SegmentIndex.of(segment).runs.bounds())) {
      return;
    }
    // A shape must be kept even if its only pair belongs to another segment's keys.
    Segment others = side.scan.segment;
    boolean coversAll =
        segment.coverage().contains(others.onlyPoints() ? others.coverage() : KeyRanges.ALL);
    JoinIndex.Lookup index =
        JoinIndex.use(
            side.scan.geometry(new int[0]),
            segment,
            Where.ANYWHERE,
            coversAll ? JoinIndex.Pairs.COVERED : JoinIndex.Pairs.ALL,
            context);
    int shift = index.index().blockShift;
    for (int block = 0; block < Math.ceilDiv(side.scan.segment.rows(), 1 << shift); block++) {
      if (!index.index().mayHavePairs(block)) {
        continue;
      }
      int[] rows = side.live.between(block << shift, (block + 1) << shift);
      JoinIndexBlock known = rows.length == 0 ? null : index.block(block, rows.length);
      if (known != null) {
        keepPairs(known, rows, block << shift);
      } else if (rows.length > 0) {
        // Where the index has no block, the boxes decide.
        context.checkpoint();
        keepRunsNear(segment, Arrays.stream(rows).mapToObj(side::reach).toArray(Box[]::new), kept);
      }
    }
  }

  private void keepPairs(JoinIndexBlock block, int[] rows, int firstRow) {
    context.checkpoint();
    pairs.size = 0;
    block.addPairs(rows, 0, rows.length, firstRow, probes.live, pairs);
    for (int pair = 0; pair < pairs.size; pair++) {
      kept[pairs.rows[pair] / Long.SIZE] |= 1L << pairs.rows[pair];
    }
  }

  private static void keepRunsNear(Segment segment, Box[] boxes, long[] kept) {
    SegmentIndex.of(segment)
        .searchRuns(
            segment,
            PackedRTree.over(boxes)::touches,
            run -> {
              int first = run * Segment.RUN_ROWS;
              kept[first / Long.SIZE] |= ((1L << Segment.RUN_ROWS) - 1) << first;
            });
  }
}
