package org.geoquilt.crs.projection;

import static java.lang.StrictMath.atan2;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.hypot;
import static java.lang.StrictMath.sin;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;

/** The azimuthal equidistant projection: the length and bearing of the geodesic from the centre. */
record AzimuthalEquidistant(Geodesic geodesic, double centre) implements CoordinateOperation {
  AzimuthalEquidistant(Ellipsoid ellipsoid, double latitude) {
    this(new Geodesic(1, ellipsoid.flattening), Math.toDegrees(latitude));
  }

  @Override
  public void forward(double[] point) {
    GeodesicData line =
        geodesic.Inverse(centre, 0, Math.toDegrees(point[1]), Math.toDegrees(point[0]));
    double bearing = Math.toRadians(line.azi1);
    set(point, line.s12 * sin(bearing), line.s12 * cos(bearing));
  }

  @Override
  public void inverse(double[] point) {
    double bearing = Math.toDegrees(atan2(point[0], point[1]));
    double length = hypot(point[0], point[1]);
    GeodesicData line =
        geodesic.Direct(centre, 0, bearing, length <= Math.PI ? length : Double.NaN);
    set(point, Math.toRadians(line.lon2), Math.toRadians(line.lat2));
  }
}
