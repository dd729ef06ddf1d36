package org.geoquilt.scan;

import java.util.BitSet;
import org.geoquilt.storage.Segment;

/** Data skipping: rules out whole groups of a segment's rows before any of them is read. */
public interface BlockFilter {
  /**
   * Clears the bits of groups in which no row is wanted. It may leave some of those set.
   *
   * @param groups a bit for each {@link Segment#GROUP_ROWS} consecutive rows
   */
  void narrow(SegmentScan scan, BitSet groups);
}
