package org.geoquilt.crs.projection;

import static java.lang.Math.PI;
import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.pow;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sqrt;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import java.util.function.DoubleUnaryOperator;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;

/**
 * The stereographic and Lambert's equal-area projection (Snyder, chapters 21 and 24). An auxiliary
 * latitude puts a point on a sphere, which is projected around the centre and then scaled.
 *
 * @param toSphere the auxiliary latitude of a latitude
 */
record Azimuthal(
    boolean conformal,
    DoubleUnaryOperator toSphere,
    DoubleUnaryOperator fromSphere,
    double sinCentre,
    double cosCentre,
    double scaleX,
    double scaleY)
    implements CoordinateOperation {
  private static final double NEARLY_ZERO = 1e-10;

  static Azimuthal equalArea(Ellipsoid ellipsoid, double latitude) {
    double radius = sqrt(ellipsoid.polarZoneArea() / 2);
    double sine = ellipsoid.authalicSine(latitude);
    double cosine = sqrt(1 - sine * sine);
    double stretch = isPole(latitude) ? 1 : ellipsoid.parallelRadius(latitude) / (radius * cosine);
    return new Azimuthal(
        false,
        at -> StrictMath.asin(ellipsoid.authalicSine(at)),
        ellipsoid::fromAuthalic,
        sine,
        cosine,
        radius * stretch,
        radius / stretch);
  }

  static Azimuthal stereographic(Ellipsoid ellipsoid, ProjParameters parameters) {
    double latitude = parameters.latitude("lat_0");
    double centre = ellipsoid.conformal(latitude);
    double trueScale = parameters.has("lat_ts") ? Math.abs(parameters.latitude("lat_ts")) : PI / 2;
    double e = ellipsoid.e;
    double scale;
    if (!isPole(latitude)) {
      scale = parameters.scale() * ellipsoid.parallelRadius(latitude) / cos(centre);
    } else if (isPole(trueScale)) {
      scale = parameters.scale() / sqrt(pow(1 + e, 1 + e) * pow(1 - e, 1 - e));
    } else {
      scale =
          ellipsoid.parallelRadius(trueScale) * StrictMath.exp(ellipsoid.isometric(trueScale)) / 2;
    }
    return stereographic(ellipsoid::conformal, ellipsoid::fromConformal, centre, scale);
  }

  static Azimuthal stereographic(
      DoubleUnaryOperator toSphere, DoubleUnaryOperator fromSphere, double centre, double scale) {
    double cosine = isPole(centre) ? 0 : cos(centre);
    return new Azimuthal(true, toSphere, fromSphere, sin(centre), cosine, scale, scale);
  }

  private static boolean isPole(double latitude) {
    return PI / 2 - Math.abs(latitude) < NEARLY_ZERO;
  }

  @Override
  public void forward(double[] point) {
    double latitude = toSphere.applyAsDouble(point[1]);
    double up = sin(latitude);
    double parallel = cos(latitude);
    double front = parallel * cos(point[0]);
    double x = parallel * sin(point[0]);
    double y = cosCentre * up - sinCentre * front;
    double z = sinCentre * up + cosCentre * front;
    // This is 1 + z, in a form that keeps its digits near the antipode.
    double nearness = z > 0 ? 1 + z : (x * x + y * y) / (1 - z);
    double factor = conformal ? 2 / nearness : sqrt(2 / nearness);
    if (nearness < NEARLY_ZERO) {
      factor = Double.NaN;
    }
    set(point, scaleX * factor * x, scaleY * factor * y);
  }

  @Override
  public void inverse(double[] point) {
    double x = point[0] / scaleX;
    double y = point[1] / scaleY;
    double quarter = (x * x + y * y) / 4;
    double factor = conformal ? 1 / (1 + quarter) : sqrt(1 - quarter);
    double z = conformal ? (1 - quarter) * factor : 1 - 2 * quarter;
    double east = x * factor;
    double front = cosCentre * z - sinCentre * y * factor;
    double up = sinCentre * z + cosCentre * y * factor;
    set(
        point,
        quarter == 0 ? 0 : atan2(east, front),
        fromSphere.applyAsDouble(atan2(up, sqrt(east * east + front * front))));
  }
}
