package org.geoquilt.crs.projection;

import static org.geoquilt.crs.operation.Angles.ARC_SECOND;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.crs.operation.SineSeries;

/** The New Zealand Map Grid: a complex polynomial, with the coefficients that LINZ publishes. */
final class NewZealandMapGrid implements CoordinateOperation {
  private static final double ORIGIN = Math.toRadians(-41);
  private static final double UNIT = 1e5 * ARC_SECOND;

  private static final double[] TO_ISOMETRIC = {
    0,
    .6399175073,
    -.1358797613,
    .063294409,
    -.02526853,
    .0117879,
    -.0055161,
    .0026906,
    -.001333,
    .00067,
    -.00034
  };
  private static final double[] REAL = {
    0, .7557853228, .249204646, -.001541739, -.10162907, -.26623489, -.6870983
  };
  private static final double[] IMAGINARY = {
    0, 0, .003371507, .041058560, .01727609, -.36249218, -1.1651967
  };

  /** PROJ ignores the parameters, so they must be the grid's own. */
  NewZealandMapGrid(ProjParameters parameters) {
    if (parameters.angle("lon_0") != Math.toRadians(173)
        || parameters.number("x_0", 0) != 2_510_000
        || parameters.number("y_0", 0) != 6_023_150
        || !parameters.text("ellps", "").equals("intl")) {
      throw parameters.refusal("proj");
    }
  }

  @Override
  public void forward(double[] point) {
    double isometric = SineSeries.polynomial(TO_ISOMETRIC, (point[1] - ORIGIN) / UNIT);
    double north = 0;
    double east = 0;
    for (int i = REAL.length - 1; i >= 0; i--) {
      double next = north * isometric - east * point[0] + REAL[i];
      east = north * point[0] + east * isometric + IMAGINARY[i];
      north = next;
    }
    set(point, east, north);
  }

  /** Far from the islands, several places share a point, and none is sought. */
  @Override
  public void inverse(double[] point) {
    boolean near = Math.abs(point[0]) + Math.abs(point[1]) < 0.25;
    NewtonInverse.solve(this, point, near ? point[0] / REAL[1] : Double.NaN, ORIGIN + point[1]);
  }
}
