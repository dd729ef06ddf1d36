package org.geoquilt.join;

import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.scan.SegmentScan;

/** A segment of an indexed side that has no subjoin: each row stands for itself. */
record LeafSide(FilteredSegmentIndex geometries, Projection outputs) implements SideIndex {
  @Override
  public SegmentScan scan() {
    return geometries.scan;
  }

  @Override
  public int[] resolve(int[] rows) {
    return rows;
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    return List.of(
            new CandidatePairs(
                left, outputs.apply(scan().batch(rows)), RowNumbers.range(0, rows.length)))
        .iterator();
  }
}
