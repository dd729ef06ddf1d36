package org.geoquilt.crs.datum;

import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sqrt;
import static org.geoquilt.crs.operation.CoordinateOperation.fail;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.Angles;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;

/** From longitude, latitude and height to metres from the Earth's centre; back by Bowring's way. */
public record Geocentric(Ellipsoid ellipsoid) implements CoordinateOperation {
  @Override
  public void forward(double[] point) {
    if (!Angles.isOnGlobe(point)) {
      fail(point);
      return;
    }
    double sine = sin(point[1]);
    double normal = ellipsoid.a * ellipsoid.normalRadius(sine);
    double parallel = (normal + point[2]) * cos(point[1]);
    set(point, parallel * cos(point[0]), parallel * sin(point[0]));
    point[2] = (normal * (1 - ellipsoid.es) + point[2]) * sine;
  }

  @Override
  public void inverse(double[] point) {
    double a = ellipsoid.a;
    double es = ellipsoid.es;
    double b = a * sqrt(1 - es);
    double parallel = sqrt(point[0] * point[0] + point[1] * point[1]);
    double z = point[2];
    double norm = sqrt(z * a * z * a + parallel * b * parallel * b);
    double cosReduced = norm == 0 ? 1 : parallel * b / norm;
    double sinReduced = norm == 0 ? 0 : z * a / norm;
    double up = z + es / (1 - es) * b * sinReduced * sinReduced * sinReduced;
    double out = parallel - es * a * cosReduced * cosReduced * cosReduced;
    double longitude = atan2(point[1], point[0]);
    if (out <= 0) {
      set(point, longitude, z >= 0 ? Math.PI / 2 : -Math.PI / 2);
      point[2] = Math.abs(z) - b;
      return;
    }
    double length = sqrt(up * up + out * out);
    set(point, longitude, atan2(up, out));
    point[2] = parallel * length / out - a * ellipsoid.normalRadius(up / length);
  }
}
