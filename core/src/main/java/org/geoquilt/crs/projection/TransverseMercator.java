package org.geoquilt.crs.projection;

import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sinh;
import static java.lang.StrictMath.sqrt;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.SineSeries;

/** The transverse Mercator projection, by Krüger's series to the sixth order. */
final class TransverseMercator implements CoordinateOperation {
  /** PROJ trusts the series up to this easting, in rectifying radii. */
  private static final double MAX_EASTING = 2.623395162778;

  private final Ellipsoid ellipsoid;
  private final SineSeries toPlane;
  private final SineSeries fromPlane;
  private final double radius;
  private final double origin;

  TransverseMercator(Ellipsoid ellipsoid, double latitude, double scale) {
    this.ellipsoid = ellipsoid;
    toPlane = SineSeries.conformalToRectifying(ellipsoid.n);
    fromPlane = SineSeries.rectifyingToConformal(ellipsoid.n);
    radius = scale * ellipsoid.rectifyingRadius;
    origin = radius * toPlane.apply(ellipsoid.conformal(latitude));
  }

  @Override
  public void forward(double[] point) {
    double conformal = ellipsoid.conformal(point[1]);
    double parallel = cos(conformal);
    set(
        point,
        Ellipsoid.atanh(parallel * sin(point[0])),
        atan2(sin(conformal), parallel * cos(point[0])));
    toPlane.applyComplex(point);
    set(point, radius * trusted(point[0]), radius * point[1] - origin);
  }

  @Override
  public void inverse(double[] point) {
    set(point, trusted(point[0] / radius), (point[1] + origin) / radius);
    fromPlane.applyComplex(point);
    double east = sinh(point[0]);
    double front = cos(point[1]);
    double conformal = atan2(sin(point[1]), sqrt(east * east + front * front));
    set(point, atan2(east, front), ellipsoid.fromConformal(conformal));
  }

  private double trusted(double easting) {
    return Math.abs(easting) <= MAX_EASTING || ellipsoid.es == 0 ? easting : Double.NaN;
  }
}
