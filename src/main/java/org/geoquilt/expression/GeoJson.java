package org.geoquilt.expression;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.ShapeKind;
import org.geoquilt.data.Shapes;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.data.WktWriter;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.geojson.GeoJsonReader;

/** GeoJSON geometries, written character for character as PostGIS writes them. */
final class GeoJson {
  /** The option bits of {@code ST_AsGeoJSON}. */
  static final int SHORT_CRS = 2;

  static final int SHORT_CRS_UNLESS_WGS_84 = 8;
  private static final int BOUNDING_BOX = 1;
  private static final int LONG_CRS = 4;

  private final int decimals;
  private final Dimensions dimensions;

  private GeoJson(Geometry shape, int decimals) {
    this.decimals = decimals;
    this.dimensions = Dimensions.of(Dimensions.of(shape).hasZ(), false);
  }

  static Geometry read(String text) {
    requireShallow(text);
    try {
      Geometry shape = new GeoJsonReader().read(text);
      return Shapes.move(shape, shape.getSRID(), _ -> {});
    } catch (ParseException | ClassCastException e) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid GeoJSON representation",
          e.getMessage(),
          e);
    }
  }

  /** The parser recurses. Each collection is an object and an array; coordinates add a few. */
  private static void requireShallow(String text) {
    int depth = 0;
    boolean quoted = false;
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (quoted && next == '\\') {
        at++;
      } else if (next == '"') {
        quoted = !quoted;
      } else if (!quoted && (next == ']' || next == '}')) {
        depth--;
      } else if (!quoted && (next == '[' || next == '{') && ++depth > 2 * Shapes.MAX_NESTING) {
        throw Arguments.invalid(
            "GeoJSON is nested more than " + 2 * Shapes.MAX_NESTING + " levels deep");
      }
    }
  }

  static String write(Geometry shape, int decimals, int options) {
    if ((options & BOUNDING_BOX) != 0) {
      throw SqlException.unsupported("a bounding box in GeoJSON");
    }
    int srid = shape.getSRID();
    boolean named =
        srid != 0
            && ((options & (SHORT_CRS | LONG_CRS)) != 0
                || ((options & SHORT_CRS_UNLESS_WGS_84) != 0 && srid != Shapes.WGS_84));
    String name = ((options & LONG_CRS) != 0 ? "urn:ogc:def:crs:EPSG::" : "EPSG:") + srid;
    String crs = "\"crs\":{\"type\":\"name\",\"properties\":{\"name\":\"" + name + "\"}},";
    return new GeoJson(shape, decimals).object(shape, named ? crs : "");
  }

  private String object(Geometry shape, String crs) {
    ShapeKind kind = ShapeKind.of(shape);
    String content =
        kind == ShapeKind.GEOMETRYCOLLECTION
            ? "\"geometries\":" + array(Shapes.parts(shape).stream().map(part -> object(part, "")))
            : "\"coordinates\":" + coordinates(shape);
    return "{\"type\":\"" + kind.title() + "\"," + crs + content + "}";
  }

  private String coordinates(Geometry shape) {
    return switch (shape) {
      case Point point -> point.isEmpty() ? "[]" : position(point.getCoordinateSequence(), 0);
      case LineString line -> positions(line.getCoordinateSequence());
      case Polygon polygon -> array(Shapes.rings(polygon).stream().map(this::positions));
      default -> array(Shapes.parts(shape).stream().map(this::coordinates));
    };
  }

  private String positions(CoordinateSequence vertices) {
    return array(
        IntStream.range(0, vertices.size()).mapToObj(vertex -> position(vertices, vertex)));
  }

  private String position(CoordinateSequence vertices, int vertex) {
    return array(
        IntStream.range(0, dimensions.count())
            .mapToObj(
                position ->
                    WktWriter.ordinate(dimensions.ordinate(vertices, vertex, position), decimals)));
  }

  private static String array(Stream<String> elements) {
    return elements.collect(Collectors.joining(",", "[", "]"));
  }
}
