package org.geoquilt.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Numbers that are being collected on the heap. They take no room while they are all equal. */
final class NumberBuffer implements Numbers {
  private LongArrayList values;
  private int size;
  private boolean bounded;
  private long least;
  private long greatest;

  void add(long value) {
    if (!bounded) {
      bounded = true;
      least = value;
      greatest = value;
    } else if (values == null && value != least) {
      values = new LongArrayList(toArray());
    }
    if (values != null) {
      values.add(value);
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    size++;
  }

  void addDouble(double value) {
    add(Double.doubleToLongBits(value));
  }

  /** Adds a value that will not be read, without widening the bounds. */
  void skip() {
    if (bounded) {
      add(least);
    } else {
      size++;
    }
  }

  long[] toArray() {
    if (values != null) {
      return values.toLongArray();
    }
    long[] equal = new long[size];
    Arrays.fill(equal, least);
    return equal;
  }

  /** Puts the rows in a new order. A loop this tight overlaps its cache misses. */
  void reorder(int[] rows) {
    if (values != null) {
      long[] before = values.elements();
      long[] after = new long[rows.length];
      for (int i = 0; i < rows.length; i++) {
        after[i] = before[rows[i]];
      }
      values = LongArrayList.wrap(after);
    }
  }

  long heapBytes() {
    return values == null ? 0 : (long) Long.BYTES * values.elements().length;
  }

  @Override
  public long least() {
    return least;
  }

  @Override
  public long greatest() {
    return greatest;
  }

  @Override
  public void copy(int from, int to, long[] into, int at) {
    if (values == null) {
      Arrays.fill(into, at, at + to - from, least);
    } else {
      values.getElements(from, into, at, to - from);
    }
  }

  @Override
  public long get(int row) {
    return values == null ? least : values.getLong(row);
  }
}
