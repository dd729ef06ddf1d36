package org.geoquilt.crs.projection;

import static java.lang.StrictMath.asin;
import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.tan;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;

/** The Cassini-Soldner projection (Snyder, chapter 13). */
record Cassini(Ellipsoid ellipsoid, double origin) implements CoordinateOperation {
  @Override
  public void forward(double[] point) {
    double cosine = cos(point[1]);
    double tangent = tan(point[1]);
    if (ellipsoid.es == 0) {
      set(point, asin(cosine * sin(point[0])), atan2(tangent, cos(point[0])) - origin);
      return;
    }
    double normal = ellipsoid.normalRadius(sin(point[1]));
    double t = tangent * tangent;
    double c = ellipsoid.es * cosine * cosine / (1 - ellipsoid.es);
    double a = point[0] * cosine;
    double north = ellipsoid.arc(point[1]) - ellipsoid.arc(origin);
    set(
        point,
        normal * a * (1 - a * a * t * (1 / 6.0 + (8 - t + 8 * c) * a * a / 120)),
        north + normal * tangent * a * a * (0.5 + (5 - t + 6 * c) * a * a / 24));
  }

  @Override
  public void inverse(double[] point) {
    double foot = ellipsoid.fromArc(point[1] + ellipsoid.arc(origin));
    if (Math.abs(foot) > Math.PI / 2) {
      CoordinateOperation.fail(point);
      return;
    }
    NewtonInverse.solve(
        this,
        point,
        atan2(sin(point[0]), cos(point[0]) * cos(foot)),
        asin(sin(foot) * cos(point[0])));
  }
}
