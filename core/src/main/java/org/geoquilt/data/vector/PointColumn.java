package org.geoquilt.data.vector;

/** Points as columns of coordinates. None is NULL or empty, or has Z or M. */
public record PointColumn(double[] x, double[] y, int srid) {
  /** The vector's points, if it has them in this form; otherwise null. */
  public static PointColumn of(Vector shapes) {
    if (shapes instanceof DictionaryVector(LazyVector stored, int[] ids)) {
      return of(stored.take(ids));
    }
    return shapes instanceof LazyVector lazy ? lazy.asPoints() : null;
  }
}
