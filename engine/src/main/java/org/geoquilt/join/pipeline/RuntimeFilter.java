package org.geoquilt.join.pipeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.index.BlockSummary;
import org.geoquilt.join.index.IndexSummaries;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.ShapeDirectory;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.GeometryIndex;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.BlockFilter;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowFilter;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/**
 * A runtime filter: tells which groups of a scan's rows may have a match along one join edge,
 * before any of them is read. Where a join index has been built it knows exactly. Elsewhere the
 * boxes of the side's rows decide.
 */
final class RuntimeFilter implements BlockFilter {
  private static final int GROUPS_A_BLOCK = BlockRows.SIZE / Segment.GROUP_ROWS;

  /** Visiting a block's summary costs as much as finding so many rows' blocks in the directory. */
  private static final int ROWS_A_VISIT = 64;

  /** One group in this many is cheaper to join than the side's boxes are to gather. */
  private static final int FEW_GROUPS = 4;

  /** So many points seldom find all the live shapes of a side. */
  private static final int FEW_POINTS = 1 << 15;

  private final SpatialJoinOperator join;
  private final KeyRanges ranges;
  private final TaskContext context;
  private final boolean hasSubjoin;
  private final IdentityHashMap<SideIndex, NearRows> nearRows = new IdentityHashMap<>(4);

  /** For rows in these ranges. */
  RuntimeFilter(SpatialJoinOperator join, KeyRanges ranges, TaskContext context) {
    this.join = join;
    this.context = context;
    this.ranges = ranges;
    hasSubjoin = join.plan.side() instanceof JoinSide.IndexedSide table && !table.edges().isEmpty();
  }

  private NearRows nearRows(SideIndex side) {
    return nearRows.computeIfAbsent(side, NearRows::new);
  }

  /** Clears most of the groups of a segment's rows that have no match, and no other. */
  @Override
  public void narrow(SegmentScan scan, BitSet groups) {
    if (groups.isEmpty()) {
      return;
    }
    List<IndexedSplit> indexes = join.pointIndexes(scan.geometry(new int[0]));
    int points = groups.cardinality() * Segment.GROUP_ROWS;
    if (hasSubjoin && indexes != null && context.takesFastPath(points <= FEW_POINTS)) {
      // The row filter drops most of them, and the subjoin runs only for the shapes of the others.
      indexes.forEach(split -> split.side().reduce(points));
      return;
    }
    PackedRTree runs = SegmentIndex.of(scan.segment).runs;
    BitSet unmatched = (BitSet) groups.clone();
    unmatched.andNot(scan.groupsAtHome(join.keysInDoubt(), Segment.GROUP_ROWS));
    if (indexes != null) {
      clearMatching(indexes, runs, unmatched, scan);
    } else {
      for (SideIndex side : join.side().indexes()) {
        if (!(side.geometries() instanceof FilteredSegmentIndex stored)
            || stored.mayHaveLiveRowsIn(runs.bounds())) {
          unmatched.andNot(nearRows(side).meeting(runs, unmatched));
        }
      }
    }
    List<Box> paged =
        join.side().pages().boxesNear(box -> runs.touches(box) && ranges.intersects(box));
    if (!paged.isEmpty()) {
      runs.clearGroupsMeeting(PackedRTree.over(paged.toArray(Box[]::new)), unmatched);
    }
    groups.andNot(unmatched);
  }

  /**
   * Clears the groups that may have a match. Each split costs a few operations on bits of blocks.
   */
  private void clearMatching(
      List<IndexedSplit> indexes, PackedRTree runs, BitSet groups, SegmentScan scan) {
    // Each chunk has blocks that are mostly another task's, and so are slow to be indexed.
    int few = scan instanceof SecondaryScan ? groups.cardinality() / FEW_GROUPS : 0;
    // Indexing a small segment costs less than gathering the side's boxes.
    few = context.takesFastPath(JoinIndex.isSmall(scan.segment)) ? Integer.MAX_VALUE : few;
    BitSet open = blocksOf(groups);
    for (IndexedSplit split : indexes) {
      NearRows near = nearRows(split.side());
      JoinIndex index = split.lookup().index();
      BitSet unindexed = (BitSet) open.clone();
      index.retainCandidates(unindexed);
      open.andNot(near.lookUp(index.summaries, unindexed));
      if (!unindexed.isEmpty()) {
        BitSet unknown = groupsOf(unindexed);
        unknown.and(groups);
        groups.andNot(unknown.cardinality() < few ? unknown : near.meeting(runs, unknown));
      }
    }
    groups.and(groupsOf(open));
  }

  /** Returns what keeps just the points that match a live shape, where a join index knows them. */
  Optional<RowFilter> rowFilter(SegmentScan scan) {
    List<IndexedSplit> indexes = join.pointIndexes(scan.geometry(new int[0]));
    if (indexes == null) {
      return Optional.empty();
    }
    BitSet inDoubt = scan.groupsAtHome(join.keysInDoubt(), BlockRows.SIZE);
    long[] matched = new long[BlockRows.WORDS];
    List<NearRows> sides = indexes.stream().map(split -> nearRows(split.side())).toList();
    return Optional.of(
        (block, wanted) -> {
          if (!inDoubt.get(block) && findMatched(indexes, sides, block, matched)) {
            for (int word = 0; word < BlockRows.WORDS; word++) {
              wanted[word] &= matched[word];
            }
          }
        });
  }

  /** Returns false if some index has no summary of the block. */
  private boolean findMatched(
      List<IndexedSplit> indexes, List<NearRows> sides, int block, long[] matched) {
    Arrays.fill(matched, 0);
    for (int ordinal = 0; ordinal < indexes.size(); ordinal++) {
      NearRows near = sides.get(ordinal);
      JoinIndex index = indexes.get(ordinal).lookup().index();
      if (!index.mayHavePairs(block) || near.isKnownToBeEmpty()) {
        continue;
      }
      BlockSummary summary = index.summaries.of(block);
      if (summary == null) {
        return false;
      } else if (near.areAllLive) {
        summary.addAll(matched);
      } else {
        summary.addLive(near.segment().live, matched);
      }
    }
    return true;
  }

  private static BitSet blocksOf(BitSet groups) {
    BitSet blocks = new BitSet(groups.length() / GROUPS_A_BLOCK + 1);
    for (int from = groups.nextSetBit(0); from >= 0; ) {
      int end = Math.ceilDiv(groups.nextClearBit(from), GROUPS_A_BLOCK);
      blocks.set(from / GROUPS_A_BLOCK, end);
      from = groups.nextSetBit(end * GROUPS_A_BLOCK);
    }
    return blocks;
  }

  private static BitSet groupsOf(BitSet blocks) {
    BitSet groups = new BitSet(blocks.length() * GROUPS_A_BLOCK);
    for (int from = blocks.nextSetBit(0); from >= 0; ) {
      int end = blocks.nextClearBit(from);
      groups.set(from * GROUPS_A_BLOCK, end * GROUPS_A_BLOCK);
      from = blocks.nextSetBit(end);
    }
    return groups;
  }

  /** The rows of one index that are near the ranges and have output. */
  private final class NearRows {
    private final SideIndex side;
    private final boolean areAllLive;
    private int[] rows;
    private int[] live;
    private List<PackedRTree> boxes;

    NearRows(SideIndex side) {
      this.side = side;
      areAllLive = !hasSubjoin && side.scan() != null && side.scan().passesAll();
    }

    FilteredSegmentIndex segment() {
      return (FilteredSegmentIndex) side.geometries();
    }

    int[] rows() {
      if (rows == null) {
        rows = side.liveNear(ranges);
      }
      return rows;
    }

    boolean isKnownToBeEmpty() {
      int[] known = hasSubjoin ? rows : live;
      return known != null && known.length == 0;
    }

    /** Clears the blocks that the index knows, and returns those of them that may have a match. */
    BitSet lookUp(IndexSummaries summaries, BitSet blocks) {
      int shapes = hasSubjoin ? rows().length : side.scan().segment.rows();
      boolean startsFromRows =
          context.takesFastPath(!areAllLive && shapes < (long) ROWS_A_VISIT * blocks.cardinality());
      BitSet matching = new BitSet();
      if (startsFromRows) {
        ShapeDirectory directory = summaries.directory();
        matching = directory.blocksOf(liveRows());
        matching.and(blocks);
        directory.clearCovered(blocks);
      }
      int missing = 0;
      for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
        if (summaries.isOnHeap(block)) {
          matching.set(block);
          missing++;
        }
      }
      blocks.andNot(matching);
      if (startsFromRows
          && missing > 0
          && context.takesFastPath(summaries.noteDirectoryMisses(missing))) {
        summaries.renewDirectory();
      }
      return matching;
    }

    /** Returns at least the rows near the ranges that have output. */
    private int[] liveRows() {
      if (live == null && !hasSubjoin) {
        IntArrayList passing = new IntArrayList();
        for (int first = 0; first < side.scan().segment.rows(); first += Segment.RUN_ROWS) {
          int bits = segment().live.ofRun(first / Segment.RUN_ROWS);
          for (; bits != 0; bits &= bits - 1) {
            passing.add(first + Integer.numberOfTrailingZeros(bits));
          }
        }
        live = passing.toIntArray();
      }
      return hasSubjoin ? rows() : live;
    }

    /** Those of the groups whose boxes meet one of these rows' boxes. */
    BitSet meeting(PackedRTree runs, BitSet groups) {
      BitSet meeting = (BitSet) groups.clone();
      if (!groups.isEmpty()) {
        BitSet far = (BitSet) groups.clone();
        boxes().forEach(some -> runs.clearGroupsMeeting(some, far));
        meeting.andNot(far);
      }
      return meeting;
    }

    /** A giant has a tree of its own. */
    private List<PackedRTree> boxes() {
      if (boxes == null) {
        GeometryIndex index = side.geometries();
        List<Box> ordinary = new ArrayList<>();
        boxes = new ArrayList<>();
        for (int row : rows()) {
          if (index.form(row) == SpatialForm.GIANT) {
            // Its other fragments are those of other splits, which have their own filters.
            boxes.add(
                (index instanceof FilteredSegmentIndex stored
                        ? stored.shapeInSegment(row)
                        : index.shape(row))
                    .boxes());
          } else {
            ordinary.add(index.reach(row));
          }
        }
        boxes.add(PackedRTree.over(ordinary.toArray(Box[]::new)));
      }
      return boxes;
    }
  }
}
