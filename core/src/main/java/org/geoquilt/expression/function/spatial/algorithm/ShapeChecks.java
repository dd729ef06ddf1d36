package org.geoquilt.expression.function.spatial.algorithm;

import java.util.List;
import java.util.Objects;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.Arguments;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;

/** What a function demands of the shapes that it is given. Each check raises PostGIS's error. */
public final class ShapeChecks {
  private ShapeChecks() {}

  public static Point point(Geometry shape) {
    if (shape instanceof Point point) {
      return point;
    }
    throw Arguments.invalid("Argument must have type POINT, not " + GeometryType.of(shape));
  }

  public static Point fullPoint(Geometry shape) {
    if (point(shape).isEmpty()) {
      throw Arguments.invalid("the point must not be empty");
    }
    return point(shape);
  }

  public static LineString line(Geometry shape) {
    if (shape instanceof LineString line) {
      return line;
    }
    throw Arguments.invalid("Argument must have type LINESTRING, not " + GeometryType.of(shape));
  }

  public static void requireSameSrid(Geometry one, Geometry other) {
    if (one.getSRID() != other.getSRID()) {
      throw Geometries.mixedSrids(
          GeometryType.of(one).title() + ", " + one.getSRID(),
          GeometryType.of(other).title() + ", " + other.getSRID());
    }
  }

  /** The shapes of an array that are not NULL. They must share an SRID. */
  public static List<Geometry> shapes(List<?> array) {
    List<Geometry> shapes =
        array.stream().filter(Objects::nonNull).map(Geometry.class::cast).toList();
    shapes.forEach(shape -> requireSameSrid(shapes.getFirst(), shape));
    return shapes;
  }

  public static Dimensions sharedDimensions(List<Geometry> shapes) {
    Dimensions first = Dimensions.of(shapes.getFirst());
    for (Geometry shape : shapes) {
      if (Dimensions.of(shape) != first) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "can not mix dimensionality in a geometry: %s and %s"
                .formatted(first, Dimensions.of(shape)),
            "Use ST_Force2D or ST_Force3D.",
            null);
      }
    }
    return first;
  }
}
