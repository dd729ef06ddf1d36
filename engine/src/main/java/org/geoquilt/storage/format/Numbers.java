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

  /** Each of these, and so much more. The sums wrap round, and the bounds stay true if they do. */
  default Numbers plus(long addend) {
    Numbers given = this;
    boolean keepsOrder = least() + addend <= greatest() + addend;
    return new Numbers() {
      @Override
      public long least() {
        return keepsOrder ? given.least() + addend : Long.MIN_VALUE;
      }

      @Override
      public long greatest() {
        return keepsOrder ? given.greatest() + addend : Long.MAX_VALUE;
      }

      @Override
      public long get(int row) {
        return given.get(row) + addend;
      }

      @Override
      public void copy(int from, int to, long[] values, int at) {
        given.copy(from, to, values, at);
        for (int i = at; i < at + to - from; i++) {
          values[i] += addend;
        }
      }
    };
  }

  default double getDouble(int row) {
    return Double.longBitsToDouble(get(row));
  }
}
