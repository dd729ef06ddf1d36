package org.geoquilt.crs.projection;

import static java.lang.StrictMath.atan;
import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.cosh;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sinh;
import static java.lang.StrictMath.sqrt;
import static java.lang.StrictMath.tan;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.Angles;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;

/** Hotine's oblique Mercator projection, by a centre and an azimuth (Snyder, chapter 9). */
final class ObliqueMercator implements CoordinateOperation {
  private final Ellipsoid ellipsoid;

  /** Snyder's B, A / B, and the logarithm of his E. */
  private final double exponent, radius, offset;

  /** The longitude from the centre at which the central line crosses the aposphere's equator. */
  private final double node;

  private final double sinAzimuth, cosAzimuth, sinSkew, cosSkew, originAlong;

  ObliqueMercator(Ellipsoid ellipsoid, ProjParameters parameters) {
    this.ellipsoid = ellipsoid;
    if (!parameters.has("alpha")) {
      throw parameters.refusal("proj");
    }
    double latitude = parameters.latitude("lat_0");
    double alpha = parameters.angle("alpha");
    double es = ellipsoid.es;
    double squaredCosine = cos(latitude) * cos(latitude);
    double normal = ellipsoid.normalRadius(sin(latitude));
    exponent = sqrt(1 + es * squaredCosine * squaredCosine / (1 - es));
    radius = parameters.scale() * sqrt(1 - es) * normal * normal;
    double d = Math.max(1, exponent * sqrt(1 - es) * normal / cos(latitude));
    double g = Math.copySign(sqrt(d * d - 1), latitude);
    offset = log(d + g) - exponent * ellipsoid.isometric(latitude);
    double azimuth = Ellipsoid.arcsine(sin(alpha) / d);
    node = -Ellipsoid.arcsine(g * tan(azimuth)) / exponent;
    sinAzimuth = sin(azimuth);
    cosAzimuth = cos(azimuth);
    double skew = parameters.has("gamma") ? parameters.angle("gamma") : alpha;
    sinSkew = sin(skew);
    cosSkew = cos(skew);
    originAlong =
        parameters.has("no_uoff") ? 0 : Math.copySign(radius * atan(g / cos(alpha)), latitude);
  }

  @Override
  public void forward(double[] point) {
    double isometric = exponent * ellipsoid.isometric(point[1]) + offset;
    double longitude = exponent * Angles.wrap(point[0] - node);
    double north = sinh(isometric);
    double east = sin(longitude);
    double across =
        -radius * Ellipsoid.atanh((north * sinAzimuth - east * cosAzimuth) / cosh(isometric));
    double along =
        radius * atan2(north * cosAzimuth + east * sinAzimuth, cos(longitude)) - originAlong;
    set(point, across * cosSkew + along * sinSkew, along * cosSkew - across * sinSkew);
  }

  @Override
  public void inverse(double[] point) {
    double across = (point[1] * sinSkew - point[0] * cosSkew) / radius;
    double along = (point[1] * cosSkew + point[0] * sinSkew + originAlong) / radius;
    double left = sinh(across);
    double ahead = sin(along);
    double isometric = Ellipsoid.atanh((ahead * cosAzimuth + left * sinAzimuth) / cosh(across));
    set(
        point,
        node - atan2(left * cosAzimuth - ahead * sinAzimuth, cos(along)) / exponent,
        ellipsoid.fromIsometric((isometric - offset) / exponent));
  }
}
