package org.geoquilt.data.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * Reads a GeoJSON geometry by recursive descent over its JSON tree. A position without numbers is
 * no vertex, and the shape has Z if any position has.
 */
public final class GeoJsonParser {
  /** Each collection is an object and an array. */
  private static final int MAX_DEPTH = 2 * Geometries.MAX_NESTING;

  private static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
              .build());

  private static final Pattern EPSG =
      Pattern.compile("(?:urn:ogc:def:crs:)?(?:EPSG|ESRI):(?:[\\d.]*:)?(\\d{1,6})");

  private final GeometryFactory factory;
  private boolean hasZ;

  private GeoJsonParser(int srid) {
    factory = Geometries.factory(srid);
  }

  public static Geometry parse(String text) {
    try {
      JsonNode root = JSON.readTree(text);
      GeoJsonParser parser =
          new GeoJsonParser(srid(root.path("crs").path("properties").path("name")));
      Geometry shape = parser.geometry(root);
      return Dimensions.of(parser.hasZ, false).force(shape);
    } catch (StreamConstraintsException _) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "GeoJSON is nested more than " + MAX_DEPTH + " levels deep, or has too long a value");
    } catch (JsonProcessingException _) {
      throw malformed("The text is not JSON.");
    }
  }

  /** WGS 84 if no system is named, and none if the name is not known. */
  private static int srid(JsonNode name) {
    Matcher code = EPSG.matcher(name.asText());
    return code.matches()
        ? Integer.parseInt(code.group(1))
        : name.isTextual() ? 0 : Geometries.WGS_84;
  }

  private Geometry geometry(JsonNode object) {
    String type = object.path("type").asText();
    GeometryType kind =
        Stream.of(GeometryType.values())
            .filter(each -> each.name().equalsIgnoreCase(type))
            .findAny()
            .orElseThrow(() -> malformed("The type must be that of a geometry."));
    return shape(
        kind, object.path(kind == GeometryType.GEOMETRYCOLLECTION ? "geometries" : "coordinates"));
  }

  private Geometry shape(GeometryType kind, JsonNode content) {
    return switch (kind) {
      case POINT -> factory.createPoint(vertices(Stream.of(content)));
      case LINESTRING -> Geometries.path(factory, vertices(elements(content)));
      case POLYGON ->
          Geometries.polygon(
              factory,
              elements(content)
                  .map(ring -> vertices(elements(ring)))
                  .filter(ring -> ring.size() > 0)
                  .map(GeoJsonParser::closed)
                  .toList());
      case MULTIPOINT, MULTILINESTRING, MULTIPOLYGON, GEOMETRYCOLLECTION -> {
        List<Geometry> parts =
            elements(content)
                .map(part -> kind.part() == null ? geometry(part) : shape(kind.part(), part))
                .toList();
        yield kind.collect(factory, parts.stream().allMatch(Geometry::isEmpty) ? List.of() : parts);
      }
    };
  }

  private CoordinateSequence vertices(Stream<JsonNode> positions) {
    return Dimensions.XYZ.vertices(positions.flatMapToDouble(this::position).toArray());
  }

  private DoubleStream position(JsonNode numbers) {
    if (numbers.size() == 1 || !elements(numbers).allMatch(JsonNode::isNumber)) {
      throw malformed("A position is an array of two or more numbers.");
    }
    hasZ |= numbers.size() > 2;
    return IntStream.range(0, numbers.isEmpty() ? 0 : 3)
        .mapToDouble(axis -> numbers.path(axis).asDouble());
  }

  private static Stream<JsonNode> elements(JsonNode array) {
    if (!array.isArray()) {
      throw malformed(
          "The coordinates or geometries are missing, or are not nested as the type requires.");
    }
    return Streams.stream(array);
  }

  private static SqlException malformed(String hint) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "invalid GeoJSON representation", hint, null);
  }

  /** PostGIS keeps an open ring until ST_MakeValid closes it. No shape here can hold one. */
  private static CoordinateSequence closed(CoordinateSequence ring) {
    if (ring.size() < 3 || ring.getCoordinate(0).equals2D(ring.getCoordinate(ring.size() - 1))) {
      return ring;
    }
    List<Coordinate> path = new ArrayList<>(Geometries.verticesAsGiven(ring));
    path.add(path.getFirst());
    return Geometries.vertices(path, Dimensions.of(ring.hasZ(), ring.hasM()));
  }
}
