package org.geoquilt.crs.projection;

import static java.lang.Math.PI;
import static java.lang.StrictMath.asin;
import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.pow;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sqrt;
import static org.geoquilt.crs.operation.CoordinateOperation.set;
import static org.geoquilt.crs.operation.Ellipsoid.SPHERE;

import java.util.function.DoubleUnaryOperator;
import org.geoquilt.crs.operation.ConcatenatedOperation;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;

/**
 * Gauss's conformal map of the ellipsoid onto the sphere that fits it best at one latitude, and the
 * double projections that go on from there: the Dutch, the Swiss and the Czech.
 */
final class GaussSphere implements CoordinateOperation {

  /** PROJ fixes Krovak's figure, cone and standard parallel, whatever the parameters say. */
  private static final double BESSEL_AXIS = 6377397.155;

  private static final double BESSEL_ECCENTRICITY_SQUARED = 0.006674372230614;
  private static final double KROVAK_APEX = 1.04216856380474;
  private static final double KROVAK_PARALLEL = 1.37008346281555;

  private final Ellipsoid ellipsoid;
  private final double exponent;
  private final double offset;
  private final double radius;

  /** The latitude of best fit, on the sphere. */
  private final double centre;

  private GaussSphere(Ellipsoid ellipsoid, double latitude) {
    this.ellipsoid = ellipsoid;
    exponent = sqrt(1 + ellipsoid.es * pow(cos(latitude), 4) / (1 - ellipsoid.es));
    centre = asin(sin(latitude) / exponent);
    offset = SPHERE.isometric(centre) - exponent * ellipsoid.isometric(latitude);
    radius = sqrt(1 - ellipsoid.es) * pow(ellipsoid.normalRadius(sin(latitude)), 2);
  }

  static CoordinateOperation stereographic(Ellipsoid ellipsoid, double latitude, double scale) {
    GaussSphere sphere = new GaussSphere(ellipsoid, latitude);
    DoubleUnaryOperator same = DoubleUnaryOperator.identity();
    return ConcatenatedOperation.of(
        sphere, Azimuthal.stereographic(same, same, sphere.centre, scale * sphere.radius));
  }

  static CoordinateOperation swiss(Ellipsoid ellipsoid, double latitude, double scale) {
    GaussSphere sphere = new GaussSphere(ellipsoid, latitude);
    return ConcatenatedOperation.of(
        sphere,
        new Tilt(sin(sphere.centre), cos(sphere.centre)),
        Pseudocylindrical.mercator(SPHERE, scale * sphere.radius));
  }

  static CoordinateOperation krovak(Ellipsoid ellipsoid, ProjParameters parameters) {
    boolean usual =
        parameters.has("lat_0")
            && parameters.has("lon_0")
            && (parameters.has("k") || parameters.has("k_0"))
            && parameters.has("alpha");
    if (!usual || ellipsoid.a != BESSEL_AXIS) {
      throw parameters.refusal("proj");
    }
    Ellipsoid bessel = new Ellipsoid(BESSEL_AXIS, 1 - sqrt(1 - BESSEL_ECCENTRICITY_SQUARED));
    GaussSphere sphere = new GaussSphere(bessel, parameters.latitude("lat_0"));
    double scale = parameters.scale() * sphere.radius;
    return ConcatenatedOperation.of(
        sphere,
        new Tilt(-cos(KROVAK_APEX), sin(KROVAK_APEX)),
        Conic.conformal(SPHERE, KROVAK_PARALLEL, KROVAK_PARALLEL, PI / 2, scale));
  }

  @Override
  public void forward(double[] point) {
    double isometric = exponent * ellipsoid.isometric(point[1]) + offset;
    set(point, exponent * point[0], SPHERE.fromIsometric(isometric));
  }

  @Override
  public void inverse(double[] point) {
    double isometric = (SPHERE.isometric(point[1]) - offset) / exponent;
    set(point, point[0] / exponent, ellipsoid.fromIsometric(isometric));
  }

  /**
   * Turns the sphere so that the central meridian slides south by an angle. It takes only the near
   * half, since PROJ folds the far half onto it.
   */
  private record Tilt(double sine, double cosine) implements CoordinateOperation {
    @Override
    public void forward(double[] point) {
      turn(point, sine);
    }

    @Override
    public void inverse(double[] point) {
      turn(point, -sine);
    }

    private void turn(double[] point, double by) {
      double up = sin(point[1]);
      double parallel = cos(point[1]);
      double front = parallel * cos(point[0]);
      double turned = cosine * front + by * up;
      set(
          point,
          turned < 0 ? Double.NaN : atan2(parallel * sin(point[0]), turned),
          Ellipsoid.arcsine(cosine * up - by * front));
    }
  }
}
