package org.geoquilt.data.raster;

import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * An affine map from columns and rows, counted from 0 at the upper left corner, to the world. The
 * order of the operations is GDAL's, since their rounding decides which pixel owns an edge.
 */
public record Georeference(
    double originX, double originY, double scaleX, double scaleY, double skewX, double skewY) {
  /** PostGIS takes two pixels' values or two coordinates for one if they differ by no more. */
  public static final double TOLERANCE = Math.ulp(1f);

  private static final double LEAST_DETERMINANT = 1e-10;

  public static boolean areAlike(double one, double other) {
    return one == other
        || Math.abs(one - other) <= TOLERANCE
        || (Double.isNaN(one) && Double.isNaN(other));
  }

  /** Returns the whole column or row that has a place, which may lie a rounding before it. */
  public static double cell(double place) {
    double nearest = Math.rint(place);
    return areAlike(nearest, place) ? nearest : Math.floor(place);
  }

  public double x(double column, double row) {
    return originX + column * scaleX + row * skewX;
  }

  public double y(double column, double row) {
    return originY + column * skewY + row * scaleY;
  }

  public Georeference at(double x, double y) {
    return new Georeference(x, y, scaleX, scaleY, skewX, skewY);
  }

  /** Returns the same grid, with its origin at this column and row. */
  public Georeference from(double column, double row) {
    return at(x(column, row), y(column, row));
  }

  /** Returns the map back, whose {@link #x} is a column and whose {@link #y} is a row. */
  public Georeference inverse() {
    if (skewX == 0 && skewY == 0 && scaleX != 0 && scaleY != 0) {
      return new Georeference(-originX / scaleX, -originY / scaleY, 1 / scaleX, 1 / scaleY, 0, 0);
    }
    double determinant = scaleX * scaleY - skewX * skewY;
    double size =
        Math.max(
            Math.max(Math.abs(scaleX), Math.abs(scaleY)),
            Math.max(Math.abs(skewX), Math.abs(skewY)));
    if (Math.abs(determinant) <= LEAST_DETERMINANT * size * size) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the scale and skew of a raster give its pixels no area");
    }
    double factor = 1 / determinant;
    return new Georeference(
        (skewX * originY - originX * scaleY) * factor,
        (originX * skewY - scaleX * originY) * factor,
        scaleY * factor,
        scaleX * factor,
        -skewX * factor,
        -skewY * factor);
  }
}
