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

  /** Each of these, and so much more. */
  default Numbers plus(long addend) {
    Numbers given = this;
    return new Numbers() {
      @Override
      public long least() {
        return given.least() + addend;
      }

      @Override
      public long greatest() {
        return given.greatest() + addend;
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
