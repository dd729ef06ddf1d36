package org.geoquilt.join.pipeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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

  private final SpatialJoinOperator join;
  private final KeyRanges ranges;
  private final TaskContext context;
  private final boolean hasSubjoin;
  private final List<NearRows> nearRows;

  /** For rows in these ranges. */
  RuntimeFilter(SpatialJoinOperator join, KeyRanges ranges, TaskContext context) {
    this.join = join;
    this.context = context;
    this.ranges = ranges;
    hasSubjoin = join.plan.side() instanceof JoinSide.IndexedSide table && !table.edges().isEmpty();
    nearRows = join.side().indexes().stream().map(NearRows::new).toList();
    if (hasSubjoin) {
      // All at once, so that a subjoin asks each neighbour once and its dead rows are known.
      nearRows.forEach(NearRows::rows);
    }
  }

  /** Clears most of the groups of a segment's rows that have no match, and no other. */
  @Override
  public void narrow(SegmentScan scan, BitSet groups) {
    List<JoinIndex.Lookup> indexes = join.pointIndexes(scan.geometry(new int[0]));
    PackedRTree runs = SegmentIndex.of(scan.segment).runs;
    BitSet unmatched = (BitSet) groups.clone();
    unmatched.andNot(scan.groupsAtHome(join.keysInDoubt(), Segment.GROUP_ROWS));
    for (int ordinal = 0; ordinal < nearRows.size(); ordinal++) {
      NearRows near = nearRows.get(ordinal);
      BitSet unindexed = (BitSet) unmatched.clone();
      if (indexes != null) {
        IndexedGroups indexed = near.lookUp(indexes.get(ordinal).index(), unmatched);
        unindexed.andNot(indexed.all);
        unmatched.andNot(indexed.matching);
      }
      // Each chunk has blocks that are mostly another task's, and so are slow to be indexed.
      boolean few =
          scan instanceof SecondaryScan
              && indexes != null
              && unindexed.cardinality() * FEW_GROUPS < groups.cardinality();
      unmatched.andNot(few ? unindexed : near.meeting(runs, unindexed));
    }
    List<Box> paged =
        join.side().pages().boxesNear(box -> runs.touches(box) && ranges.intersects(box));
    if (!paged.isEmpty()) {
      runs.clearGroupsMeeting(PackedRTree.over(paged.toArray(Box[]::new)), unmatched);
    }
    groups.andNot(unmatched);
  }

  /** Returns what keeps just the points that match a live shape, where a join index knows them. */
  Optional<RowFilter> rowFilter(SegmentScan scan) {
    List<JoinIndex.Lookup> indexes = join.pointIndexes(scan.geometry(new int[0]));
    if (indexes == null) {
      return Optional.empty();
    }
    BitSet inDoubt = scan.groupsAtHome(join.keysInDoubt(), BlockRows.SIZE);
    long[] matched = new long[BlockRows.WORDS];
    return Optional.of(
        (block, wanted) -> {
          if (!inDoubt.get(block) && findMatched(indexes, block, matched)) {
            for (int word = 0; word < BlockRows.WORDS; word++) {
              wanted[word] &= matched[word];
            }
          }
        });
  }

  /** Returns false if some index has no summary of the block. */
  private boolean findMatched(List<JoinIndex.Lookup> indexes, int block, long[] matched) {
    Arrays.fill(matched, 0);
    for (int ordinal = 0; ordinal < indexes.size(); ordinal++) {
      BlockSummary summary = indexes.get(ordinal).index().summaries.of(block);
      NearRows near = nearRows.get(ordinal);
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

  /** The groups that a join index knows, and those of them that may have a match. */
  private record IndexedGroups(BitSet all, BitSet matching) {}

  /** Returns the bits of a block's groups, within their word. */
  private static long groupsOf(int block) {
    return (-1L >>> -GROUPS_A_BLOCK) << (block * GROUPS_A_BLOCK);
  }

  /** Returns the blocks that have any of these groups, and are on the heap. */
  private static int[] builtBlocks(IndexSummaries summaries, long[] groups) {
    int[] built = new int[groups.length * Long.SIZE / GROUPS_A_BLOCK];
    int count = 0;
    for (int block = 0; block < built.length; block++) {
      if ((groups[block * GROUPS_A_BLOCK / Long.SIZE] & groupsOf(block)) != 0
          && summaries.isOnHeap(block)) {
        built[count++] = block;
      }
    }
    return Arrays.copyOf(built, count);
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

    /** What the index knows of the blocks that have any of these groups. */
    IndexedGroups lookUp(JoinIndex index, BitSet groups) {
      long[] words = groups.toLongArray();
      int[] built = builtBlocks(index.summaries, words);
      ShapeDirectory directory = directory(index.summaries, built);
      BitSet reached = directory == null ? null : directory.blocksOf(liveRows());
      long[] indexed = new long[words.length];
      long[] matching = new long[words.length];
      for (int block : built) {
        int word = block * GROUPS_A_BLOCK / Long.SIZE;
        indexed[word] |= groupsOf(block);
        if (directory == null || !directory.covers(block) || reached.get(block)) {
          matching[word] |= groupsOf(block);
        }
      }
      return new IndexedGroups(BitSet.valueOf(indexed), BitSet.valueOf(matching));
    }

    /** Returns null if visiting the blocks costs less than starting from the live rows. */
    private ShapeDirectory directory(IndexSummaries summaries, int[] blocks) {
      int shapes = hasSubjoin ? rows().length : side.scan().segment.rows();
      if (!context.takesFastPath(!areAllLive && shapes < (long) ROWS_A_VISIT * blocks.length)) {
        return null;
      }
      ShapeDirectory known = summaries.directory();
      int missing = 0;
      for (int block : blocks) {
        missing += known.covers(block) ? 0 : 1;
      }
      if (missing > 0 && context.takesFastPath(summaries.noteDirectoryMisses(missing))) {
        summaries.renewDirectory();
      }
      return summaries.directory();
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
            boxes.add(index.shape(row).boxes());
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
