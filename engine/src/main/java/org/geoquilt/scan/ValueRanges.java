package org.geoquilt.scan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** An immutable set of longs, as ascending closed ranges with gaps between them. */
final class ValueRanges {
  static final ValueRanges NONE = new ValueRanges(new long[0]);

  private static final long NEGATIVE_ZERO = Double.doubleToLongBits(-0.0);
  private static final long NEGATIVE_INFINITY = Double.doubleToLongBits(Double.NEGATIVE_INFINITY);
  private static final long INFINITY = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  /** The least and the greatest value of each range. */
  private final long[] bounds;

  private ValueRanges(long[] bounds) {
    this.bounds = bounds;
  }

  /** Takes ranges in the order of their least values. They may overlap. */
  static final class Builder {
    private final LongArrayList bounds = new LongArrayList();

    Builder add(long low, long high) {
      if (low > high) {
        return this;
      }
      if (!bounds.isEmpty() && (low <= bounds.topLong() || low - 1 == bounds.topLong())) {
        bounds.set(bounds.size() - 1, Math.max(high, bounds.topLong()));
      } else {
        bounds.add(low);
        bounds.add(high);
      }
      return this;
    }

    ValueRanges build() {
      return new ValueRanges(bounds.toLongArray());
    }
  }

  static ValueRanges between(long low, long high) {
    return low > high ? NONE : new ValueRanges(new long[] {low, high});
  }

  /** The stored numbers that equal a Long or a Double. All NaNs are equal, as are both zeros. */
  static ValueRanges equalTo(Object constant) {
    if (!(constant instanceof Double value)) {
      return between((Long) constant, (Long) constant);
    } else if (value.isNaN()) {
      return between(NEGATIVE_INFINITY + 1, -1).union(between(INFINITY + 1, Long.MAX_VALUE));
    } else if (value == 0) {
      return between(NEGATIVE_ZERO, NEGATIVE_ZERO).union(between(0, 0));
    }
    return between(Double.doubleToLongBits(value), Double.doubleToLongBits(value));
  }

  /**
   * The stored numbers that are less than a Long or a Double. NaN is the greatest double. The bits
   * of negative doubles ascend with their magnitude, from those of -0.0.
   */
  static ValueRanges lessThan(Object constant) {
    if (!(constant instanceof Double value)) {
      return between((Long) constant, Long.MAX_VALUE).complement();
    } else if (value.isNaN()) {
      return equalTo(value).complement();
    } else if (value > 0) {
      return between(NEGATIVE_ZERO, NEGATIVE_INFINITY)
          .union(between(0, Double.doubleToLongBits(value) - 1));
    }
    return between(Double.doubleToLongBits(-Math.abs(value)) + 1, NEGATIVE_INFINITY);
  }

  int size() {
    return bounds.length / 2;
  }

  long low(int range) {
    return bounds[2 * range];
  }

  long high(int range) {
    return bounds[2 * range + 1];
  }

  boolean contains(long value) {
    int place = Arrays.binarySearch(bounds, value);
    return place >= 0 || (~place & 1) == 1;
  }

  ValueRanges union(ValueRanges other) {
    Builder both = new Builder();
    int mine = 0;
    int theirs = 0;
    while (mine < size() || theirs < other.size()) {
      if (theirs == other.size() || (mine < size() && low(mine) <= other.low(theirs))) {
        both.add(low(mine), high(mine));
        mine++;
      } else {
        both.add(other.low(theirs), other.high(theirs));
        theirs++;
      }
    }
    return both.build();
  }

  ValueRanges intersection(ValueRanges other) {
    if (size() == 1 && other.size() == 1) {
      return between(Math.max(low(0), other.low(0)), Math.min(high(0), other.high(0)));
    }
    return complement().union(other.complement()).complement();
  }

  ValueRanges complement() {
    Builder gaps = new Builder();
    long next = Long.MIN_VALUE;
    for (int range = 0; range < size(); range++) {
      if (low(range) > next) {
        gaps.add(next, low(range) - 1);
      }
      if (high(range) == Long.MAX_VALUE) {
        return gaps.build();
      }
      next = high(range) + 1;
    }
    return gaps.add(next, Long.MAX_VALUE).build();
  }
}
