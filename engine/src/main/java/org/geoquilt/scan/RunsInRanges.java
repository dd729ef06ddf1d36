package org.geoquilt.scan;

import java.util.BitSet;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.Segment;

/**
 * Where a segment's runs of rows lie, relative to some key ranges. The sets are shared between
 * tasks, and must not be changed.
 *
 * @param meeting the runs whose boxes meet the ranges
 * @param inside those of them whose boxes lie wholly in the ranges
 */
public record RunsInRanges(BitSet meeting, BitSet inside) {
  static RunsInRanges of(Segment segment, KeyRanges ranges) {
    RunsInRanges runs = new RunsInRanges(new BitSet(), new BitSet());
    SegmentIndex.of(segment)
        .runs
        .search(ranges::intersects, ranges::contains, runs.inside::set, runs.meeting::set);
    runs.meeting.or(runs.inside);
    return runs;
  }

  /** Returns at least the number of rows that are near the ranges. */
  public int mostRows() {
    return (int) Math.min(Integer.MAX_VALUE, (long) meeting.cardinality() * Segment.RUN_ROWS);
  }
}
