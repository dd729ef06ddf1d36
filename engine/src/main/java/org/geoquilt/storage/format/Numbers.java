package org.geoquilt.storage.format;

/** One long for each row. Doubles are held as their bits. */
public interface Numbers {
  /** How many to copy at a time. They fill whole words at any width. */
  int CHUNK = 2048;

  /** No value is less, though none need be equal. */
  long least();

  /** No value is greater, though none need be equal. */
  long greatest();

  long get(int row);

  /** Writes the numbers of the rows [from, to) to an array, from this place on. */
  default void copy(int from, int to, long[] values, int at) {
    for (int row = from; row < to; row++) {
      values[at + row - from] = get(row);
    }
  }

  default double getDouble(int row) {
    return Double.longBitsToDouble(get(row));
  }
}
