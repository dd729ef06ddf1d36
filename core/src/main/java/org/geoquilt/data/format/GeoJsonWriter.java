package org.geoquilt.data.format;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** GeoJSON geometries, written character for character as PostGIS writes them. */
public final class GeoJsonWriter {
  public static final int DEFAULT_DECIMALS = 9;

  /** The option bits of {@code ST_AsGeoJSON}. */
  public static final int SHORT_CRS = 2;

  public static final int SHORT_CRS_UNLESS_WGS_84 = 8;
  private static final int BOUNDING_BOX = 1;
  private static final int LONG_CRS = 4;

  private final int decimals;
  private final Dimensions dimensions;

  private GeoJsonWriter(Geometry shape, int decimals) {
    this.decimals = decimals;
    this.dimensions = Dimensions.of(Dimensions.of(shape).hasZ(), false);
  }

  /** The authority, such as EPSG, of an SRID is asked for only if the output names the system. */
  public static String write(
      Geometry shape, int decimals, int options, IntFunction<String> authorityOf) {
    int srid = shape.getSRID();
    boolean named =
        srid != 0
            && ((options & (SHORT_CRS | LONG_CRS)) != 0
                || ((options & SHORT_CRS_UNLESS_WGS_84) != 0 && srid != Geometries.WGS_84));
    String authority = named ? authorityOf.apply(srid) : "";
    String name =
        ((options & LONG_CRS) != 0 ? "urn:ogc:def:crs:" + authority + ":" : authority) + ":" + srid;
    String crs = "\"crs\":{\"type\":\"name\",\"properties\":{\"name\":\"" + name + "\"}},";
    GeoJsonWriter writer = new GeoJsonWriter(shape, decimals);
    boolean boxed =
        (options & BOUNDING_BOX) != 0
            && !(shape.isEmpty() && GeometryType.of(shape) == GeometryType.GEOMETRYCOLLECTION);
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
    GeometryType kind = GeometryType.of(shape);
    String content =
        kind == GeometryType.GEOMETRYCOLLECTION
            ? "\"geometries\":"
                + array(Geometries.parts(shape).stream().map(part -> object(part, "")))
            : "\"coordinates\":" + coordinates(shape);
    return "{\"type\":\"" + kind.title() + "\"," + header + content + "}";
  }

  private String coordinates(Geometry shape) {
    return switch (shape) {
      case Point point -> point.isEmpty() ? "[]" : position(point.getCoordinateSequence(), 0);
      case LineString line -> positions(Geometries.asWritten(line.getCoordinateSequence()));
      case Polygon polygon -> array(Geometries.rings(polygon).stream().map(this::positions));
      default -> array(Geometries.parts(shape).stream().map(this::coordinates));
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
