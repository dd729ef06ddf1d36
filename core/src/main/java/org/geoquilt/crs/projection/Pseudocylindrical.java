package org.geoquilt.crs.projection;

import static java.lang.Math.PI;
import static java.lang.StrictMath.atan;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sqrt;
import static java.lang.StrictMath.tan;
import static org.geoquilt.crs.operation.CoordinateOperation.set;
import static org.geoquilt.crs.operation.Ellipsoid.SPHERE;
import static org.geoquilt.crs.operation.Ellipsoid.arcsine;

import java.util.function.DoubleUnaryOperator;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.crs.operation.SineSeries;

/**
 * The projections whose parallels are straight and evenly divided, the cylindrical ones included.
 * Each has some parameter that tells the parallel. Those that are defined only for a sphere take
 * the semi-major axis for its radius.
 *
 * @param width the length of a radian of longitude, from the parameter
 * @param height Y, from the parameter
 */
record Pseudocylindrical(
    DoubleUnaryOperator fromLatitude,
    DoubleUnaryOperator toLatitude,
    DoubleUnaryOperator width,
    DoubleUnaryOperator height,
    DoubleUnaryOperator fromHeight)
    implements CoordinateOperation {
  private static final DoubleUnaryOperator SAME = DoubleUnaryOperator.identity();
  private static final double ROOT_2 = sqrt(2);
  private static final double[] AUTHALIC_RADIUS = {1, -1 / 6.0, -17 / 360.0, -67 / 3024.0};

  /** Y over the parameter, and Y's derivative, as polynomials in the parameter's square. */
  private static final double[] EQUAL_EARTH = {1.340264, -0.081106, 0, 0.000893, 0.003796};

  private static final double[] EQUAL_EARTH_SLOPE = {
    1.340264, 3 * -0.081106, 0, 7 * 0.000893, 9 * 0.003796
  };

  static CoordinateOperation of(String name, Ellipsoid ellipsoid, ProjParameters parameters) {
    return switch (name) {
      case "merc" -> mercator(ellipsoid, equatorialScale(ellipsoid, parameters));
      case "webmerc" -> mercator(SPHERE, 1);
      case "cea" -> equalArea(ellipsoid, equatorialScale(ellipsoid, parameters));
      case "eqc" -> {
        double origin = parameters.latitude("lat_0");
        yield cylindrical(cos(parameters.latitude("lat_ts")), at -> at - origin, y -> y + origin);
      }
      case "mill" -> miller(ellipsoid, parameters);
      case "gall" ->
          cylindrical(
              1 / ROOT_2,
              at -> (1 + 1 / ROOT_2) * tan(at / 2),
              y -> 2 * atan(y / (1 + 1 / ROOT_2)));
      case "sinu" ->
          new Pseudocylindrical(
              SAME, SAME, ellipsoid::parallelRadius, ellipsoid::arc, ellipsoid::fromArc);
      case "moll" -> mollweide();
      case "eck4" -> eckertIV();
      case "eck6" -> eckertVI();
      case "eqearth" -> equalEarth(ellipsoid);
      case "robin" -> Robinson.projection();
      default -> throw parameters.refusal("proj");
    };
  }

  static CoordinateOperation mercator(Ellipsoid ellipsoid, double scale) {
    return cylindrical(
        scale, at -> scale * ellipsoid.isometric(at), y -> ellipsoid.fromIsometric(y / scale));
  }

  private static double equatorialScale(Ellipsoid ellipsoid, ProjParameters parameters) {
    double parallel = parameters.latitude("lat_ts");
    if (parallel == 0 && parameters.has("lat_ts") && parameters.scale() != 1) {
      throw parameters.refusal("lat_ts");
    }
    return parallel == 0 ? parameters.scale() : ellipsoid.parallelRadius(parallel);
  }

  private static CoordinateOperation cylindrical(
      double width, DoubleUnaryOperator height, DoubleUnaryOperator latitude) {
    return new Pseudocylindrical(height, latitude, _ -> width, SAME, SAME);
  }

  private static CoordinateOperation equalArea(Ellipsoid ellipsoid, double scale) {
    double pole = ellipsoid.polarZoneArea() / (2 * scale);
    return cylindrical(
        scale, at -> pole * ellipsoid.authalicSine(at), y -> ellipsoid.fromAuthalicSine(y / pole));
  }

  /** PROJ draws it on the authalic sphere, whether or not {@code +R_A} asks for that. */
  private static CoordinateOperation miller(Ellipsoid ellipsoid, ProjParameters parameters) {
    if (parameters.has("R_A") && (parameters.has("datum") || parameters.has("towgs84"))) {
      // PROJ would then shift the datum onto that sphere.
      throw parameters.refusal("R_A");
    }
    double radius = SineSeries.polynomial(AUTHALIC_RADIUS, ellipsoid.es);
    return cylindrical(
        radius,
        at -> radius * 1.25 * SPHERE.isometric(0.8 * at),
        y -> 1.25 * SPHERE.fromIsometric(0.8 * y / radius));
  }

  private static CoordinateOperation mollweide() {
    return equalAreaSphere(
        t -> 2 * t + sin(2 * t),
        t -> 2 + 2 * cos(2 * t),
        t -> 2 * ROOT_2 / PI * cos(t),
        t -> ROOT_2 * sin(t),
        y -> arcsine(y / ROOT_2));
  }

  private static CoordinateOperation eckertIV() {
    double pole = 2 * sqrt(PI / (4 + PI));
    return equalAreaSphere(
        t -> t + sin(t) * (cos(t) + 2),
        t -> 2 * cos(t) * (1 + cos(t)),
        t -> pole / PI * (1 + cos(t)),
        t -> pole * sin(t),
        y -> arcsine(y / pole));
  }

  private static CoordinateOperation eckertVI() {
    double unit = 1 / sqrt(2 + PI);
    return equalAreaSphere(
        t -> t + sin(t),
        t -> 1 + cos(t),
        t -> unit * (1 + cos(t)),
        t -> 2 * unit * t,
        y -> y / (2 * unit));
  }

  /** One whose parameter is an angle, at which an area has grown as the sine of the latitude. */
  private static CoordinateOperation equalAreaSphere(
      DoubleUnaryOperator area,
      DoubleUnaryOperator growth,
      DoubleUnaryOperator width,
      DoubleUnaryOperator height,
      DoubleUnaryOperator fromHeight) {
    double whole = area.applyAsDouble(PI / 2);
    return new Pseudocylindrical(
        at ->
            Math.abs(at) == PI / 2 ? at : NewtonInverse.root(area, growth, whole * sin(at), at / 2),
        t -> arcsine(area.applyAsDouble(t) / whole),
        width,
        height,
        fromHeight);
  }

  /** Šavrič, Patterson and Jenny's (2018). */
  private static CoordinateOperation equalEarth(Ellipsoid ellipsoid) {
    double radius = sqrt(ellipsoid.polarZoneArea() / 2);
    double m = sqrt(3) / 2;
    DoubleUnaryOperator height = t -> radius * t * SineSeries.polynomial(EQUAL_EARTH, t * t);
    DoubleUnaryOperator slope = t -> radius * SineSeries.polynomial(EQUAL_EARTH_SLOPE, t * t);
    double pole = height.applyAsDouble(PI / 3);
    return new Pseudocylindrical(
        at -> arcsine(m * ellipsoid.authalicSine(at)),
        t -> ellipsoid.fromAuthalicSine(sin(t) / m),
        t -> radius * radius * cos(t) / (m * slope.applyAsDouble(t)),
        height,
        y -> Math.abs(y) > pole + 1e-12 ? Double.NaN : NewtonInverse.root(height, slope, y, y));
  }

  @Override
  public void forward(double[] point) {
    double parallel = fromLatitude.applyAsDouble(point[1]);
    set(point, point[0] * width.applyAsDouble(parallel), height.applyAsDouble(parallel));
  }

  @Override
  public void inverse(double[] point) {
    double parallel = fromHeight.applyAsDouble(point[1]);
    double length = width.applyAsDouble(parallel);
    set(point, length < 1e-12 ? 0 : point[0] / length, toLatitude.applyAsDouble(parallel));
  }
}
