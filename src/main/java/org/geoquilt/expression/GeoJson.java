package org.geoquilt.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.ShapeKind;
import org.geoquilt.data.Shapes;
import org.geoquilt.data.WktWriter;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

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

  static String write(Geometry shape, int decimals, int options) {
    int srid = shape.getSRID();
    boolean named =
        srid != 0
            && ((options & (SHORT_CRS | LONG_CRS)) != 0
                || ((options & SHORT_CRS_UNLESS_WGS_84) != 0 && srid != Shapes.WGS_84));
    String authority = named ? CrsTables.authority(srid) : "";
    String name =
        ((options & LONG_CRS) != 0 ? "urn:ogc:def:crs:" + authority + ":" : authority) + ":" + srid;
    String crs = "\"crs\":{\"type\":\"name\",\"properties\":{\"name\":\"" + name + "\"}},";
    GeoJson writer = new GeoJson(shape, decimals);
    boolean boxed =
        (options & BOUNDING_BOX) != 0
            && !(shape.isEmpty() && ShapeKind.of(shape) == ShapeKind.GEOMETRYCOLLECTION);
    return writer.object(shape, (named ? crs : "") + (boxed ? writer.box(shape) : ""));
  }

  /** The least of each ordinate, and then the greatest; zeros for an empty shape. */
  private String box(Geometry shape) {
    List<String> sides = new ArrayList<>();
    for (DoubleBinaryOperator extreme : List.<DoubleBinaryOperator>of(Math::min, Math::max)) {
      for (int axis : IntStream.range(0, dimensions.count()).toArray()) {
        double side =
            Stream.of(shape.getCoordinates())
                .mapToDouble(at -> at.getOrdinate(axis))
                .reduce(extreme)
                .orElse(0);
        sides.add(
            Double.isFinite(side)
                ? new BigDecimal(side)
                    .setScale(
                        Math.clamp(decimals, 0, WktWriter.DEFAULT_DECIMALS), RoundingMode.HALF_EVEN)
                    .toPlainString()
                : Double.toString(side));
      }
    }
    return "\"bbox\":" + array(sides.stream()) + ",";
  }

  private String object(Geometry shape, String header) {
    ShapeKind kind = ShapeKind.of(shape);
    String content =
        kind == ShapeKind.GEOMETRYCOLLECTION
            ? "\"geometries\":" + array(Shapes.parts(shape).stream().map(part -> object(part, "")))
            : "\"coordinates\":" + coordinates(shape);
    return "{\"type\":\"" + kind.title() + "\"," + header + content + "}";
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
