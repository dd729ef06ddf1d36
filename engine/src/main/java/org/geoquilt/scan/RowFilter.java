package org.geoquilt.scan;

/** Rules out single rows of one segment, a block at a time, before the scan's filter sees them. */
public interface RowFilter {
  /**
   * Clears bits of rows that are not wanted. It may leave some of those set.
   *
   * @param wanted a bit for each of the block's {@link BlockRows#SIZE} rows
   */
  void narrow(int block, long[] wanted);
}
