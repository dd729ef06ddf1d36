package org.geoquilt.data.vector;

/**
 * Floating-point numbers.
 *
 * @param values any value where the row is NULL
 * @param nulls which rows are NULL; null when none is
 */
public record DoubleVector(double[] values, boolean[] nulls) implements Vector {
  public DoubleVector(double[] values) {
    this(values, null);
  }

  static DoubleVector unbox(Object[] boxed) {
    double[] values = new double[boxed.length];
    for (int row = 0; row < boxed.length; row++) {
      values[row] = boxed[row] == null ? 0 : (Double) boxed[row];
    }
    return new DoubleVector(values, RowNumbers.nullsOf(boxed));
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
  public DoubleVector take(int[] rows) {
    double[] taken = new double[rows.length];
    boolean padded = false;
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] >= 0) {
        taken[i] = values[rows[i]];
      } else {
        padded = true;
      }
    }
    return new DoubleVector(
        taken, padded || nulls != null ? RowNumbers.takeNulls(nulls, rows) : null);
  }
}
