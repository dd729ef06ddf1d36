package org.geoquilt.join.probe;

import java.util.Iterator;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.scan.SegmentScan;

/**
 * A part of a join edge's side: rows that can be searched, and the output rows that each stands
 * for.
 */
public interface SideIndex extends AutoCloseable {
  GeometryIndex geometries();

  /** Where the rows are stored; null if they were broadcast, and so are all here. */
  SegmentScan scan();

  /** Works out the output of these rows, and returns those that have any. */
  int[] resolve(int[] rows);

  /**
   * Returns the rows near the ranges that pass the side's filter and have output. From then on, no
   * other row near the ranges counts as live.
   */
  default int[] liveNear(KeyRanges ranges) {
    return resolve(
        geometries() instanceof FilteredSegmentIndex segment
            ? segment.near(ranges.inAllSlices().intersection(segment.scan.ranges))
            : geometries().search(ranges::intersects));
  }

  /**
   * May remove rows that have no output from the live ones, without working any output out.
   *
   * @param candidates about how many rows are likely to be found
   */
  default void reduce(int candidates) {}

  /** Returns a row that is known to have the same output as this one, or else the row itself. */
  default int representative(int row) {
    return row;
  }

  /** Pairs each {@code left[i]} with all the output of {@code rows[i]}. */
  Iterator<CandidatePairs> expand(int[] left, int[] rows);

  @Override
  default void close() {}
}
