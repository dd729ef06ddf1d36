package org.geoquilt.join.preaggregate;

/**
 * The least of a range of values that lies within one set. A range at either end of its set takes
 * constant time, and so does any range of values that strictly ascend or descend.
 */
final class RangeMinimum {
  private final long[] values;

  /** The least of a set's values up to each place, and from each place on. */
  private final long[] prefixes;

  private final long[] suffixes;
  private final boolean[] startsSet;

  /** The starts are each set's first place, and then the number of values. */
  RangeMinimum(long[] values, int[] starts) {
    this.values = values;
    prefixes = new long[values.length];
    suffixes = new long[values.length];
    startsSet = new boolean[values.length + 1];
    for (int start : starts) {
      startsSet[start] = true;
    }
    for (int up = 0, down = values.length - 1; down >= 0; up++, down--) {
      prefixes[up] = startsSet[up] ? values[up] : Math.min(values[up], prefixes[up - 1]);
      suffixes[down] =
          startsSet[down + 1] ? values[down] : Math.min(values[down], suffixes[down + 1]);
    }
  }

  /** The range [from, to) must not be empty. */
  long of(int from, int to) {
    if (startsSet[from] || prefixes[to - 1] < prefixes[from - 1]) {
      return prefixes[to - 1];
    }
    return startsSet[to] || suffixes[from] < suffixes[to] ? suffixes[from] : search(from, to);
  }

  private long search(int from, int to) {
    long least = values[from];
    for (int place = from + 1; place < to; place++) {
      least = Math.min(least, values[place]);
    }
    return least;
  }
}
