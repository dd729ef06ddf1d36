package org.geoquilt.data.vector;

/** Text, numerics, geometries and the other values that are objects; null is NULL. */
public record ObjectVector(Object[] values) implements Vector {
  @Override
  public int size() {
    return values.length;
  }

  @Override
  public boolean isNull(int row) {
    return values[row] == null;
  }

  @Override
  public Object get(int row) {
    return values[row];
  }

  @Override
  public ObjectVector take(int[] rows) {
    Object[] taken = new Object[rows.length];
    for (int i = 0; i < rows.length; i++) {
      taken[i] = rows[i] < 0 ? null : values[rows[i]];
    }
    return new ObjectVector(taken);
  }
}
