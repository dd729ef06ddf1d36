package org.geoquilt.geometry;

import java.util.List;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.PolygonArea;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** The centroid of a geography, by PostGIS's method: a weighted mean of directions. */
public final class GeodesicCentroid {
  private GeodesicCentroid() {}

  /** Of the parts of the highest dimension. The geometry is not empty. */
  public static Coordinate of(Geometry geometry, Geodesic earth) {
    UnitVector sum = new UnitVector(0, 0, 0);
    Coordinate apex = geometry.getCoordinate();
    for (Geometry part : Geodesy.simpleParts(geometry)) {
      if (part.getDimension() != geometry.getDimension()) {
        continue;
      }
      for (CoordinateSequence path : Geodesy.paths(part)) {
        sum = part instanceof Point ? sum.plus(1, direction(path.getCoordinate(0))) : sum;
        for (int i = 1; i < path.size(); i++) {
          Coordinate from = path.getCoordinate(i - 1);
          Coordinate to = path.getCoordinate(i);
          sum =
              sum.plus(
                  1,
                  part instanceof Polygon
                      ? triangle(apex, from, to, earth)
                      : edge(from, to, earth));
        }
      }
    }
    // A shape without length or area gives no weights.
    return sum.dot(sum) == 0
        ? new Coordinate(apex.x, apex.y)
        : new Coordinate(sum.longitude(), sum.latitude());
  }

  private static UnitVector edge(Coordinate from, Coordinate to, Geodesic earth) {
    return direction(from)
        .plus(1, direction(to))
        .times(earth.Inverse(from.y, from.x, to.y, to.x).s12);
  }

  /**
   * PostGIS counts every triangle of the fan as positive, which pulls a concave shape's centroid.
   */
  private static UnitVector triangle(
      Coordinate apex, Coordinate from, Coordinate to, Geodesic earth) {
    PolygonArea triangle = new PolygonArea(earth, false);
    UnitVector middle = new UnitVector(0, 0, 0);
    for (Coordinate corner : List.of(from, to, apex)) {
      triangle.AddPoint(corner.y, corner.x);
      middle = middle.plus(1, direction(corner));
    }
    return middle.unit().times(Math.abs(triangle.Compute(false, true).area));
  }

  private static UnitVector direction(Coordinate place) {
    return UnitVector.of(place.x, place.y);
  }
}
