package org.geoquilt.crs.projection;

import static java.lang.StrictMath.sin;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;

/** The American polyconic projection (Snyder, chapter 18). */
record Polyconic(Ellipsoid ellipsoid, double origin) implements CoordinateOperation {
  @Override
  public void forward(double[] point) {
    double north = ellipsoid.arc(point[1]) - ellipsoid.arc(origin);
    double sine = sin(point[1]);
    if (sine == 0) {
      point[1] = north;
      return;
    }
    double radius = ellipsoid.parallelRadius(point[1]) / sine;
    double angle = point[0] * sine;
    double half = sin(angle / 2);
    set(point, radius * sin(angle), north + 2 * radius * half * half);
  }

  @Override
  public void inverse(double[] point) {
    NewtonInverse.solve(this, point, point[0], ellipsoid.fromArc(point[1] + ellipsoid.arc(origin)));
  }
}
