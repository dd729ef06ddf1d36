package org.geoquilt.join.pipeline;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.index.BlockSummary;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.GeometryIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.BlockFilter;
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
  private static final int BLOCKS_A_WORD = Long.SIZE / BlockSummary.GROUPS;

  /** One group in this many is cheaper to join than the side's boxes are to gather. */
  private static final int FEW_GROUPS = 4;

  private final SpatialJoinOperator join;
  private final KeyRanges ranges;
  private final List<NearRows> nearRows;

  /** For rows in these ranges. */
  RuntimeFilter(SpatialJoinOperator join, KeyRanges ranges) {
    this.join = join;
    this.ranges = ranges;
    nearRows = join.side().indexes().stream().map(NearRows::new).toList();
    if (join.plan.side() instanceof JoinSide.IndexedSide table && !table.edges().isEmpty()) {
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

  /** The groups that a join index knows, and those of them that have a match. */
  private record IndexedGroups(BitSet all, BitSet matching) {}

  /** The rows of one index that are near the ranges and have output. */
  private final class NearRows {
    private final SideIndex side;
    private int[] rows;
    private List<PackedRTree> boxes;

    NearRows(SideIndex side) {
      this.side = side;
    }

    int[] rows() {
      if (rows == null) {
        rows = side.liveNear(ranges);
      }
      return rows;
    }

    /** What the index knows of the blocks that have any of these groups. */
    IndexedGroups lookUp(JoinIndex index, BitSet groups) {
      BitSet indexed = new BitSet(groups.length());
      long[] matching = new long[Math.ceilDiv(groups.length(), Long.SIZE)];
      for (int group = groups.nextSetBit(0); group >= 0; ) {
        int block = group / BlockSummary.GROUPS;
        int end = (block + 1) * BlockSummary.GROUPS;
        BlockSummary known = index.summaries.of(block);
        if (known != null) {
          long live =
              Integer.toUnsignedLong(known.byLive(((FilteredSegmentIndex) side.geometries()).live));
          matching[block / BLOCKS_A_WORD] |= live << (block % BLOCKS_A_WORD * BlockSummary.GROUPS);
          indexed.set(group, end);
        }
        group = groups.nextSetBit(end);
      }
      return new IndexedGroups(indexed, BitSet.valueOf(matching));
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
