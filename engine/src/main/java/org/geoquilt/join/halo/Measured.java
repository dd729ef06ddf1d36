package org.geoquilt.join.halo;

import org.geoquilt.geometry.Metric;

/**
 * Distances that a search has measured, so that the query need not do it again: for each row, from
 * its shape to one of some places. NaN for a row that has none.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Measured(Metric metric, Places places, int[] placeOfRow, double[] distances) {
  public static final Measured NOTHING = new Measured(null, null, new int[0], new double[0]);

  /** NaN unless the row was measured so, and to this place. */
  double of(int row, Places others, int other, Metric by) {
    return by == metric && places.isSame(placeOfRow[row], others, other)
        ? distances[row]
        : Double.NaN;
  }
}
