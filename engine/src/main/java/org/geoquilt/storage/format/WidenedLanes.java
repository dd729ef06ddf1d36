package org.geoquilt.storage.format;

import java.util.Arrays;
import org.geoquilt.storage.PackedColumn;

/**
 * Shows narrow lanes whose numbers wrap round the ends of a long as whole ones, since filters take
 * narrow lanes for ordered. Only earlier releases wrote such lanes.
 */
record WidenedLanes(PackedNumbers numbers, int size) implements PackedColumn.Lanes {
  @Override
  public long least() {
    return Long.MIN_VALUE;
  }

  @Override
  public long greatest() {
    return Long.MAX_VALUE;
  }

  @Override
  public int bits() {
    return Long.SIZE;
  }

  @Override
  public long base() {
    return 0;
  }

  @Override
  public void copyWords(int firstRow, int groups, long[] words) {
    int rows = Math.min(groups * Long.SIZE, size - firstRow);
    numbers.copy(firstRow, firstRow + rows, words, 0);
    Arrays.fill(words, rows, groups * Long.SIZE, 0);
  }

  @Override
  public void copy(int from, int to, long[] values, int at) {
    numbers.copy(from, to, values, at);
  }

  @Override
  public void read(int firstRow, int[] offsets, int count, int from, int to, long[] values) {
    numbers.read(firstRow, offsets, count, from, to, values);
  }
}
