package org.geoquilt.join.probe;

import java.util.Iterator;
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

  /** Pairs each {@code left[i]} with all the output of {@code rows[i]}. */
  Iterator<CandidatePairs> expand(int[] left, int[] rows);

  @Override
  default void close() {}
}
