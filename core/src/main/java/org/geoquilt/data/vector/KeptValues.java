package org.geoquilt.data.vector;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * A memo table: the bits of one function's values, by row or pair of rows. It never forgets a
 * value, and takes no more once it is full. Thread-safe.
 */
public final class KeptValues {
  /** Stands for a value that is not known. As a double it is a NaN that no arithmetic makes. */
  public static final long UNKNOWN = 0x7FF0_0000_0000_0001L;

  /** With so many values, a table takes 16 MB. */
  private static final int MOST_VALUES = 750_000;

  /** A slot has 16 bytes, and at least three in eight are in use. */
  private static final int BYTES_A_VALUE = 43;

  private final Long2LongOpenHashMap values = new Long2LongOpenHashMap();

  public synchronized long[] get(long[] keys) {
    long[] found = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      found[i] =
          i > 0 && keys[i] == keys[i - 1] ? found[i - 1] : values.getOrDefault(keys[i], UNKNOWN);
    }
    return found;
  }

  /** Adds the values at some positions, and returns whether the table has grown. */
  public synchronized boolean add(long[] keys, long[] found, int[] positions) {
    int before = values.size();
    for (int at : positions) {
      if (values.size() < MOST_VALUES && found[at] != UNKNOWN) {
        values.put(keys[at], found[at]);
      }
    }
    return values.size() > before;
  }

  public synchronized long heapBytes() {
    return 640 + (long) BYTES_A_VALUE * values.size();
  }
}
