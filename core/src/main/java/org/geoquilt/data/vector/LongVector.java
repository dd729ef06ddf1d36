package org.geoquilt.data.vector;

import java.util.function.LongUnaryOperator;

/**
 * Booleans, integers, dates and timestamps.
 *
 * @param values any value where the row is NULL
 * @param nulls which rows are NULL; null when none is
 */
public record LongVector(long[] values, boolean[] nulls) implements Vector {
  public LongVector(long[] values) {
    this(values, null);
  }

  static LongVector unbox(Object[] boxed) {
    long[] values = new long[boxed.length];
    for (int row = 0; row < boxed.length; row++) {
      values[row] = boxed[row] == null ? 0 : (Long) boxed[row];
    }
    return new LongVector(values, RowNumbers.nullsOf(boxed));
  }

  @Override
  public int size() {
    return values.length;
  }

  @Override
  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  @Override
  public Object get(int row) {
    return isNull(row) ? null : values[row];
  }

  @Override
  public LongVector take(int[] rows) {
    long[] taken = new long[rows.length];
    boolean padded = false;
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] >= 0) {
        taken[i] = values[rows[i]];
      } else {
        padded = true;
      }
    }
    return new LongVector(
        taken, padded || nulls != null ? RowNumbers.takeNulls(nulls, rows) : null);
  }

  /** Applies a function to each value that is not NULL. */
  public LongVector map(LongUnaryOperator function) {
    long[] results = new long[values.length];
    for (int row = 0; row < results.length; row++) {
      results[row] = nulls != null && nulls[row] ? 0 : function.applyAsLong(values[row]);
    }
    return new LongVector(results, nulls);
  }
}
