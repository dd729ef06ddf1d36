package org.geoquilt.crs.projection;

import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sqrt;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import java.util.function.DoubleUnaryOperator;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.error.SqlException;

/**
 * The conic projections (Snyder, chapters 14 to 16). Parallels are arcs around the apex, and each
 * method says how their radius follows from the latitude. A radius has the sign of the cone.
 */
final class Conic implements CoordinateOperation {
  private static final double NEARLY_ZERO = 1e-10;

  private final double cone;
  private final DoubleUnaryOperator radiusAt;
  private final DoubleUnaryOperator latitudeAt;
  private final double apex;

  private Conic(
      double cone, double origin, DoubleUnaryOperator radiusAt, DoubleUnaryOperator latitudeAt) {
    if (!(Math.abs(cone) > NEARLY_ZERO)) {
      throw ProjParameters.invalid("the standard parallels make no cone");
    }
    this.cone = cone;
    this.radiusAt = radiusAt;
    this.latitudeAt = latitudeAt;
    apex = radiusAt.applyAsDouble(origin);
  }

  /** Lambert's. */
  static Conic conformal(Ellipsoid ellipsoid, ProjParameters parameters) {
    double first = parameters.latitude("lat_1");
    double origin = parameters.latitude("lat_0");
    if (!parameters.has("lat_2") && origin != first) {
      throw SqlException.unsupported("a conic projection with one parallel that is not its origin");
    }
    double second = parameters.has("lat_2") ? parameters.latitude("lat_2") : first;
    return conformal(ellipsoid, first, second, origin, parameters.scale());
  }

  static Conic conformal(
      Ellipsoid ellipsoid, double first, double second, double origin, double scale) {
    double cone =
        cone(first, second, at -> log(ellipsoid.parallelRadius(at)), ellipsoid::isometric);
    double equator =
        scale * ellipsoid.parallelRadius(first) * exp(cone * ellipsoid.isometric(first)) / cone;
    return new Conic(
        cone,
        origin,
        latitude ->
            Math.PI / 2 - Math.abs(latitude) > NEARLY_ZERO
                ? equator * exp(-cone * ellipsoid.isometric(latitude))
                : latitude * cone > 0 ? 0 : Double.NaN,
        radius -> ellipsoid.fromIsometric(-log(radius / equator) / cone));
  }

  /** Albers's. */
  static Conic equalArea(Ellipsoid ellipsoid, ProjParameters parameters) {
    double first = parameters.latitude("lat_1");
    DoubleUnaryOperator area = latitude -> ellipsoid.zoneArea(sin(latitude));
    DoubleUnaryOperator squaredRadius = at -> StrictMath.pow(ellipsoid.parallelRadius(at), 2);
    double cone = cone(first, parameters.latitude("lat_2"), squaredRadius, area);
    double constant = squaredRadius.applyAsDouble(first) + cone * area.applyAsDouble(first);
    return new Conic(
        cone,
        parameters.latitude("lat_0"),
        latitude -> sqrt(constant - cone * area.applyAsDouble(latitude)) / cone,
        radius -> latitudeOfZone(ellipsoid, (constant - radius * radius * cone * cone) / cone));
  }

  static Conic equidistant(Ellipsoid ellipsoid, ProjParameters parameters) {
    double first = parameters.latitude("lat_1");
    double cone =
        cone(first, parameters.latitude("lat_2"), ellipsoid::parallelRadius, ellipsoid::arc);
    double equator = ellipsoid.arc(first) + ellipsoid.parallelRadius(first) / cone;
    return new Conic(
        cone,
        parameters.latitude("lat_0"),
        latitude -> equator - ellipsoid.arc(latitude),
        radius -> ellipsoid.fromArc(equator - radius));
  }

  /** The constant of the cone: how one quantity falls as another rises between two parallels. */
  private static double cone(
      double first, double second, DoubleUnaryOperator falling, DoubleUnaryOperator rising) {
    return Math.abs(first - second) < NEARLY_ZERO
        ? sin(first)
        : (falling.applyAsDouble(first) - falling.applyAsDouble(second))
            / (rising.applyAsDouble(second) - rising.applyAsDouble(first));
  }

  /** Here PROJ iterates to the exact latitude. One of Newton's steps from the series reaches it. */
  private static double latitudeOfZone(Ellipsoid ellipsoid, double area) {
    if (Math.abs(ellipsoid.polarZoneArea() - Math.abs(area)) < 1e-7) {
      return Math.copySign(Math.PI / 2, area);
    }
    double latitude = ellipsoid.fromAuthalicSine(area / ellipsoid.polarZoneArea());
    double sine = sin(latitude);
    double w = 1 - ellipsoid.es * sine * sine;
    return latitude
        + (area - ellipsoid.zoneArea(sine)) * w * w / (2 * (1 - ellipsoid.es) * cos(latitude));
  }

  @Override
  public void forward(double[] point) {
    double radius = radiusAt.applyAsDouble(point[1]);
    double angle = cone * point[0];
    set(point, radius * sin(angle), apex - radius * cos(angle));
  }

  @Override
  public void inverse(double[] point) {
    double sign = Math.signum(cone);
    double x = sign * point[0];
    double y = sign * (apex - point[1]);
    double radius = sqrt(x * x + y * y);
    set(point, radius == 0 ? 0 : atan2(x, y) / cone, latitudeAt.applyAsDouble(sign * radius));
  }
}
