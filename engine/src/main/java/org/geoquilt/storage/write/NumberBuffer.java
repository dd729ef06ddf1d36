package org.geoquilt.storage.write;

import java.util.Arrays;
import org.geoquilt.storage.format.Numbers;

/**
 * Numbers that are being collected on the heap. They take no room while they are all equal, and
 * then lie in pages, so that growing copies nothing and needs no large array.
 */
final class NumberBuffer implements Numbers {
  private static final int PAGE_SHIFT = 12;
  private static final int PAGE = 1 << PAGE_SHIFT;

  /** The first page starts as small as this, since most loads have few rows. */
  private static final int FIRST_PAGE = 16;

  /** Null while all the numbers are equal. */
  private long[][] pages;

  /** For each row, which number it has; null until the rows are put in a new order. */
  private int[] order;

  private int size;
  private int capacity;
  private boolean bounded;
  private long least;
  private long greatest;

  void add(long value) {
    if (!bounded) {
      bounded = true;
      least = value;
      greatest = value;
    } else if (pages == null && value != least) {
      pages = new long[1][0];
      for (int row = 0; row < size; row++) {
        store(row, least);
      }
    }
    if (pages != null) {
      store(size, value);
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    size++;
  }

  /** Adds the first so many of the values. */
  void addAll(long[] values, int count) {
    int from = 0;
    for (; from < count && pages == null; from++) {
      add(values[from]);
    }
    long low = least;
    long high = greatest;
    for (int at = from; at < count; at++) {
      low = Math.min(low, values[at]);
      high = Math.max(high, values[at]);
    }
    least = low;
    greatest = high;
    for (int taken; from < count; from += taken) {
      if (size == capacity) {
        grow();
      }
      taken = Math.min(count - from, capacity - size);
      System.arraycopy(values, from, pages[size >>> PAGE_SHIFT], size & (PAGE - 1), taken);
      size += taken;
    }
  }

  void addAll(double[] values, int count) {
    long[] bits = new long[count];
    for (int at = 0; at < count; at++) {
      bits[at] = Double.doubleToLongBits(values[at]);
    }
    addAll(bits, count);
  }

  void addRepeated(long value, int count) {
    for (int left = count; left > 0; left--) {
      add(value);
      if (pages == null) {
        size += left - 1;
        return;
      }
    }
  }

  private void store(int row, long value) {
    if (row == capacity) {
      grow();
    }
    pages[row >>> PAGE_SHIFT][row & (PAGE - 1)] = value;
  }

  private void grow() {
    int page = capacity >>> PAGE_SHIFT;
    if (page == 0) {
      capacity = Math.max(FIRST_PAGE, 2 * capacity);
      pages[0] = Arrays.copyOf(pages[0], capacity);
    } else {
      pages = page < pages.length ? pages : Arrays.copyOf(pages, 2 * page);
      pages[page] = new long[PAGE];
      capacity += PAGE;
    }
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
    long[] values = new long[size];
    copy(0, size, values, 0);
    return values;
  }

  /** Puts the rows in a new order, once, after the last has been added. */
  void reorder(int[] rows) {
    order = rows;
  }

  /** Moves the numbers into their new order, which pays if they are read more than once. */
  void settle() {
    if (pages != null) {
      long[][] moved = new long[Math.ceilDiv(size, PAGE)][];
      for (int page = 0; page < moved.length; page++) {
        moved[page] = new long[Math.min(PAGE, size - page * PAGE)];
        copy(page * PAGE, page * PAGE + moved[page].length, moved[page], 0);
      }
      pages = moved;
      order = null;
    }
  }

  long heapBytes() {
    return (long) Long.BYTES * capacity;
  }

  @Override
  public long least() {
    return least;
  }

  @Override
  public long greatest() {
    return greatest;
  }

  /** A loop this tight overlaps its cache misses. */
  @Override
  public void copy(int from, int to, long[] into, int at) {
    if (pages == null) {
      Arrays.fill(into, at, at + to - from, least);
      return;
    }
    long[][] values = pages;
    int[] places = order;
    for (int row = from; row < to; row++) {
      int stored = places == null ? row : places[row];
      into[at + row - from] = values[stored >>> PAGE_SHIFT][stored & (PAGE - 1)];
    }
  }

  @Override
  public long get(int row) {
    if (pages == null) {
      return least;
    }
    int stored = order == null ? row : order[row];
    return pages[stored >>> PAGE_SHIFT][stored & (PAGE - 1)];
  }
}
