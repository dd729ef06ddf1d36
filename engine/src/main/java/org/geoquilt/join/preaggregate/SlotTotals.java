package org.geoquilt.join.preaggregate;

import java.util.Arrays;

/**
 * A count and a sum in one long for each slot of a block, so that a row costs one addition. The sum
 * of 4,096 numbers of 32 bits fits in 48 with its sign, and the count lies above it.
 */
final class SlotTotals {
  private static final int SUM_BITS = 48;
  private static final long ONE_ROW = 1L << SUM_BITS;

  private SlotTotals() {}

  /** Totals the values of a block's first rows, which are at these offsets. */
  static void compute(BlockSlots slots, int[] offsets, long[] values, int rows, long[] totals) {
    Arrays.fill(totals, 0, slots.bound(), 0);
    int[] slotOfRow = slots.of(offsets, rows);
    for (int i = 0; i < rows; i++) {
      totals[slotOfRow[i]] += ONE_ROW + values[i];
    }
  }

  static long countOf(long total) {
    return (total + ONE_ROW / 2) >> SUM_BITS;
  }

  static long sumOf(long total) {
    return total << (Long.SIZE - SUM_BITS) >> (Long.SIZE - SUM_BITS);
  }
}
