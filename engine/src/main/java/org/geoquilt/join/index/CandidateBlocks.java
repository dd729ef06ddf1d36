package org.geoquilt.join.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * Finds the blocks of a segment of probes that may have a pair with another segment. A few new
 * shapes touch few blocks, and a segment of other keys touches none.
 */
final class CandidateBlocks {
  /** More shapes than this are known by the boxes of their runs. */
  private static final int MOST_SINGLE_SHAPES = 1 << 14;

  private CandidateBlocks() {}

  /** Returns a bit for each block of probes that has a home in the keys, and is near some shape. */
  static BitSet of(Segment probes, int blockShift, KeyRanges homes, Segment shapes) {
    BitSet groups = groupsAt(homes, probes);
    boolean fewShapes = shapes.ownRows() <= MOST_SINGLE_SHAPES;
    // Many shapes leave few blocks of many points untouched, and finding those would take long.
    if (!groups.isEmpty()
        && (fewShapes || !probes.onlyPoints() || probes.ownRows() <= MOST_SINGLE_SHAPES)) {
      PackedRTree runs = SegmentIndex.of(probes).runs;
      BitSet far = (BitSet) groups.clone();
      runs.clearGroupsMeeting(
          fewShapes && shapes.ownRows() < probes.ownRows()
              ? boxesIn(runs.bounds(), shapes)
              : SegmentIndex.of(shapes).runs,
          far);
      groups.andNot(far);
    }
    BitSet blocks = new BitSet();
    int groupsInBlock = (1 << blockShift) / Segment.GROUP_ROWS;
    for (int group = groups.nextSetBit(0); group >= 0; ) {
      blocks.set(group / groupsInBlock);
      group = groups.nextSetBit((group / groupsInBlock + 1) * groupsInBlock);
    }
    return blocks;
  }

  private static BitSet groupsAt(KeyRanges homes, Segment probes) {
    BitSet groups = new BitSet();
    for (int range = 0; range < homes.size(); range++) {
      int from = probes.firstRowFrom(homes.firstKey(range));
      int to = probes.firstRowFrom(homes.endKey(range));
      if (from < to) {
        groups.set(from / Segment.GROUP_ROWS, Math.ceilDiv(to, Segment.GROUP_ROWS));
      }
    }
    return groups;
  }

  private static PackedRTree boxesIn(Box bounds, Segment shapes) {
    List<Box> boxes = new ArrayList<>();
    SegmentIndex.of(shapes).search(shapes, bounds::intersects, (_, box) -> boxes.add(box));
    return PackedRTree.over(boxes.toArray(Box[]::new));
  }
}
