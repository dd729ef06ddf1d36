package org.geoquilt.data.format.copy;

import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateFilter;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;

/**
 * What a value of the right type must satisfy to be stored. This is stricter than PostGIS: a join
 * has no exact answer for an invalid polygon, and a coordinate that is not finite has no tile.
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
    // A geography's edges are geodesics, about which the planar test says nothing.
    if (column.type() == Type.GEOMETRY) {
      requireValidPolygons(geometry);
    }
  }

  private static void requireFinite(double x, double y) {
    if (!Double.isFinite(x) || !Double.isFinite(y)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "coordinate (" + x + " " + y + ") is not finite");
    }
  }

  private static void requireValidPolygons(Geometry geometry) {
    if (geometry instanceof Polygonal) {
      TopologyValidationError error = new IsValidOp(geometry).getValidationError();
      if (error != null) {
        Coordinate place = error.getCoordinate();
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid polygon: %s at or near (%s %s)"
                .formatted(error.getMessage(), place.x, place.y),
            "Repair it first, for example with ST_MakeValid.",
            null);
      }
    } else if (geometry instanceof GeometryCollection) {
      for (int part = 0; part < geometry.getNumGeometries(); part++) {
        requireValidPolygons(geometry.getGeometryN(part));
      }
    }
  }
}
