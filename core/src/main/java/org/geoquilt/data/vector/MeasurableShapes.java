package org.geoquilt.data.vector;

import org.geoquilt.geometry.Metric;

/** Unread shapes that can tell their distance to others without becoming geometries. */
public interface MeasurableShapes {
  /**
   * The distance from each row to the same row of the others: NaN wherever that takes the function
   * itself, which includes every NULL and every error. Null if that is so for all.
   */
  double[] distancesTo(Vector others, Metric metric);

  /** The vector, or what it points into, at the same rows; null if that is not measurable. */
  static MeasurableShapes behind(Vector vector) {
    if (vector instanceof DictionaryVector(Vector dictionary, int[] ids)) {
      return behind(dictionary) == null ? null : behind(dictionary.take(ids));
    }
    return vector instanceof MeasurableShapes shapes ? shapes : null;
  }
}
