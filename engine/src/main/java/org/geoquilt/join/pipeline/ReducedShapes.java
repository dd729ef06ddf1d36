package org.geoquilt.join.pipeline;

import java.util.List;
import java.util.Optional;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.scan.RowFilter;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;

/**
 * A runtime filter for a scan of shapes at their homes: the rows that the joins' reductions leave.
 */
record ReducedShapes(LiveRows live) implements RowFilter {
  /**
   * Returns nothing if no join reduces the split. The scan's filter is tested again on the rows
   * that are left, so a scan with a volatile one is never reduced.
   *
   * @param geometry the scan's column by which the split is ordered
   * @param candidates how many rows would be read otherwise
   */
  static Optional<RowFilter> of(
      SegmentScan split, int geometry, int candidates, List<SpatialJoinOperator> joins) {
    if (joins.isEmpty()
        || split.segment.onlyPoints()
        || split instanceof SecondaryScan
        || split.hasVolatileFilter()) {
      return Optional.empty();
    }
    FilteredSegmentIndex shapes = new FilteredSegmentIndex(split, Reach.INTERSECTION);
    boolean reduced = false;
    for (SpatialJoinOperator join : joins) {
      reduced |= join.reduce(shapes, geometry, candidates);
    }
    return reduced ? Optional.of(new ReducedShapes(shapes.live)) : Optional.empty();
  }

  @Override
  public void narrow(int block, long[] wanted) {
    for (int word = 0; word < BlockRows.WORDS; word++) {
      if (wanted[word] != 0) {
        wanted[word] &= live.word(block * BlockRows.WORDS + word);
      }
    }
  }
}
