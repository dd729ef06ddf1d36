package org.geoquilt.join.halo;

import org.geoquilt.geometry.Metric;

/**
 * Distances that a search has measured, so that the query need not do it again: for each row, from
 * its shape to a point. NaN for a row that has none.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Measured(Metric metric, double[] x, double[] y, double[] distances) {
  public static final Measured NOTHING =
      new Measured(null, new double[0], new double[0], new double[0]);

  /** NaN unless the row was measured so, and to this point. */
  double of(int row, double toX, double toY, Metric by) {
    return by == metric && row >= 0 && x[row] == toX && y[row] == toY ? distances[row] : Double.NaN;
  }
}
