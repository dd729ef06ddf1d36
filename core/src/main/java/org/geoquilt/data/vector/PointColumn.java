package org.geoquilt.data.vector;

import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.locationtech.jts.geom.Point;

/** Points as columns of coordinates. None is NULL or empty, or has Z or M. */
public record PointColumn(double[] x, double[] y, int srid) {
  /** The vector's points, if it has them in this form; otherwise null. */
  public static PointColumn of(Vector shapes) {
    if (shapes instanceof DictionaryVector(LazyVector stored, int[] ids)) {
      return of(stored.take(ids));
    }
    return shapes instanceof LazyVector lazy ? lazy.asPoints() : null;
  }

  /** Returns the points of all the vectors, or null unless they are all plain, and of this SRID. */
  public static PointColumn concat(List<Vector> parts, int srid) {
    int size = parts.stream().mapToInt(Vector::size).reduce(0, Math::addExact);
    PointColumn all = new PointColumn(new double[size], new double[size], srid);
    int at = 0;
    for (Vector part : parts) {
      PointColumn points = of(part);
      if (points != null && points.srid == srid) {
        System.arraycopy(points.x, 0, all.x, at, part.size());
        System.arraycopy(points.y, 0, all.y, at, part.size());
      } else if (!all.fill(at, part)) {
        return null;
      }
      at += part.size();
    }
    return all;
  }

  private boolean fill(int at, Vector shapes) {
    for (int row = 0; row < shapes.size(); row++) {
      if (!(shapes.get(row) instanceof Point point)
          || point.isEmpty()
          || point.getSRID() != srid
          || Dimensions.of(point) != Dimensions.XY) {
        return false;
      }
      x[at + row] = point.getCoordinateSequence().getX(0);
      y[at + row] = point.getCoordinateSequence().getY(0);
    }
    return true;
  }
}
