package org.geoquilt.data.format.copy;

import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.CoordinateFilter;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygonal;

/**
 * What a value of the right type must satisfy to be stored. This is stricter than PostGIS: a
 * coordinate that is not finite has no tile.
 */
public final class StoredValueCheck {
  private static final int MAX_BUILT_NESTING = 256;

  private StoredValueCheck() {}

  /**
   * For a shape, or an array of shapes, that a query has built. Each UPDATE could nest one deeper,
   * until no stack were large enough to read it.
   */
  public static void checkNesting(Object value) {
    requireShallow(value, 0);
  }

  private static void requireShallow(Object value, int depth) {
    if (value instanceof List<?> shapes) {
      shapes.forEach(shape -> requireShallow(shape, depth));
    } else if (value instanceof GeometryCollection collection) {
      if (depth >= MAX_BUILT_NESTING) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a stored shape can have at most " + MAX_BUILT_NESTING + " nested collections");
      }
      for (int part = 0; part < collection.getNumGeometries(); part++) {
        requireShallow(collection.getGeometryN(part), depth + 1);
      }
    }
  }

  public static void check(Column column, Object value) {
    checkRestored(column, value);
    // PostGIS stores a line of two vertices whatever they are, such as a meridian from pole to
    // pole.
    if (column.type() == Type.GEOGRAPHY
        && value instanceof Geometry shape
        && !(shape instanceof LineString && shape.getNumPoints() == 2)) {
      Geodesy.requireArcs(shape);
    }
  }

  /** The same for a backup's value. Release 0.1 stored edges between antipodes. */
  static void checkRestored(Column column, Object value) {
    if (value == null && column.notNull()) {
      throw new SqlException(
          SqlState.NOT_NULL_VIOLATION,
          "null value in column \"" + column.name() + "\" violates not-null constraint");
    }
    if (!column.type().isSpatial() || !(value instanceof Geometry geometry) || geometry.isEmpty()) {
      return;
    }
    if (geometry instanceof Point point) {
      requireFinite(point.getX(), point.getY());
      return;
    }
    geometry.apply((CoordinateFilter) vertex -> requireFinite(vertex.x, vertex.y));
  }

  private static void requireFinite(double x, double y) {
    if (!Double.isFinite(x) || !Double.isFinite(y)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "coordinate (" + x + " " + y + ") is not finite");
    }
  }

  /** Whether it has an invalid polygon. Such a shape is stored as given, and the user is told. */
  public static boolean hasInvalidPolygon(Geometry geometry) {
    return geometry instanceof Polygonal
        ? !StarShapes.isSurelyValid(geometry) && !geometry.isValid()
        : geometry instanceof GeometryCollection
            && IntStream.range(0, geometry.getNumGeometries())
                .anyMatch(part -> hasInvalidPolygon(geometry.getGeometryN(part)));
  }
}
