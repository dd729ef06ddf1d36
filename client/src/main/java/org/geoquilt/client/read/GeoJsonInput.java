package org.geoquilt.client.read;

import static org.geoquilt.client.read.VerbatimJson.JSON;
import static org.geoquilt.client.read.VerbatimJson.text;
import static org.geoquilt.client.read.VerbatimJson.tree;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/**
 * A FeatureCollection, or features in an array or one after another. Only one feature is in memory
 * at a time.
 */
final class GeoJsonInput {
  private final GeometryConversions functions = new GeometryConversions();
  private final InputOptions hints;
  private final RowVisitor visitor;
  private long features;

  /** What the features that were read so far have shown. */
  private final FeatureMembers seen =
      new FeatureMembers(new HashSet<>(), new HashSet<>(), Set.of());

  private final Supplier<FeatureMembers> ofLoad;

  GeoJsonInput(InputOptions hints, RowVisitor visitor, Supplier<FeatureMembers> ofLoad) {
    this.hints = hints;
    this.visitor = visitor;
    this.ofLoad = ofLoad;
  }

  /** Reads a whole file for what its properties say about the members of its features. */
  static FeatureMembers surveyMembers(InputStream in, InputOptions hints) throws IOException {
    RowVisitor idle =
        new RowVisitor() {
          @Override
          public void heading(Heading heading) {}

          @Override
          public void row(InputRow row) {}
        };
    GeoJsonInput survey = new GeoJsonInput(hints, idle, () -> FeatureMembers.NONE);
    survey.read(in);
    return survey.seen;
  }

  void read(InputStream in) throws IOException {
    visitor.heading(Heading.ofFeatures(List.of()));
    try (JsonParser parser = JSON.createParser(new WithoutRecordSeparators(in))) {
      while (parser.nextToken() != null) {
        if (parser.currentToken() == JsonToken.START_ARRAY) {
          features(parser, hints.sridOrLonLat());
        } else {
          outermost(parser);
        }
      }
    } catch (JsonProcessingException e) {
      String place = e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
      throw new IOException(place + e.getOriginalMessage(), e);
    }
  }

  /** RFC 8142 puts one before each feature. It becomes a tab, which no string may hold either. */
  private static final class WithoutRecordSeparators extends FilterInputStream {
    WithoutRecordSeparators(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      for (int at = offset; at < offset + count; at++) {
        into[at] = into[at] == 0x1e ? (byte) '\t' : into[at];
      }
      return count;
    }
  }

  private void outermost(JsonParser parser) throws IOException {
    int line = parser.currentTokenLocation().getLineNr();
    ObjectNode members = JSON.createObjectNode();
    Integer assumed = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
        assumed = srid(members);
        features(parser, assumed);
      } else {
        members.set(name, tree(parser));
      }
    }
    if (assumed == null) {
      feature(line, members, srid(members));
    } else if (members.path("type").asText().equals("Feature")) {
      throw new IllegalArgumentException("line " + line + ": a Feature cannot have \"features\"");
    } else if (assumed != srid(members)) {
      throw new IllegalArgumentException(
          "its \"crs\" comes after its features; add --from-srid " + srid(members));
    }
  }

  private void features(JsonParser parser, int srid) throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      feature(parser.currentTokenLocation().getLineNr(), tree(parser), srid);
    }
  }

  private int srid(JsonNode members) {
    return srid(members, hints.sridOrLonLat());
  }

  /** That of the object's own {@code crs}, or else that of what it lies in. */
  private int srid(JsonNode object, int around) {
    return object.hasNonNull("crs")
        ? hints.sridOf(object.at("/crs/properties/name").asText())
        : around;
  }

  /** Of a geometry, whose parts may name their system too. */
  private int commonSrid(JsonNode geometry, int around) {
    int own = srid(geometry, around);
    Set<Integer> ofParts = new HashSet<>();
    geometry.path("geometries").forEach(part -> ofParts.add(commonSrid(part, own)));
    if (ofParts.size() > 1) {
      throw InputRow.bad("the parts of its geometry are in different systems");
    }
    return ofParts.stream().findAny().orElse(own);
  }

  private void feature(int line, JsonNode feature, int srid) {
    List<Column> fields = new ArrayList<>();
    List<String> values = new ArrayList<>();
    valuesOf(feature)
        .forEach(
            (name, value) -> {
              fields.add(new Column(name, typeOf(value)));
              values.add(text(value));
            });
    visitor.heading(Heading.ofFeatures(fields));
    String place = "line " + line + " (feature " + ++features + ")";
    visitor.row(
        new InputRow(
            place,
            values,
            () -> shape(feature, srid),
            _ -> srid(feature, srid),
            feature::toString));
  }

  /** Returns a feature's properties, its id, and the date that JSON-FG keeps beside them. */
  private Map<String, JsonNode> valuesOf(JsonNode feature) {
    Map<String, JsonNode> values = new LinkedHashMap<>();
    Map<String, JsonNode> displaced = new LinkedHashMap<>();
    for (String member : FeatureMembers.ALL) {
      if (member.equals("id") ? feature.has(member) : feature.path(member).isObject()) {
        JsonNode own = feature.get(member);
        JsonNode property = feature.path("properties").get(member);
        if (property != null && !own.isNull() && !text(own).equals(text(property))) {
          seen.contradicted().add(member);
        }
        // With --round, a property takes the place of the feature's own id.
        boolean mayBeDropped =
            member.equals("id")
                && hints.values().round()
                && !ofLoad.get().settled().contains(member);
        String field = mayBeDropped ? member : ofLoad.get().fieldOf(member);
        values.put(member, NullNode.getInstance());
        (field.equals(member) ? values : displaced).put(field, own);
      }
    }
    for (Map.Entry<String, JsonNode> property : feature.path("properties").properties()) {
      values.put(property.getKey(), property.getValue());
      if (property.getKey().startsWith(FeatureMembers.PREFIX)) {
        seen.taken().add(property.getKey());
      }
    }
    values.putAll(displaced);
    return values;
  }

  /** A string may be a date, but is never taken for a number. */
  private static Type typeOf(JsonNode value) {
    if (value.isTextual()) {
      return TypeInference.ofTime(value.textValue());
    }
    return value.isContainerNode() ? Type.JSON : Type.UNKNOWN;
  }

  private Geometry shape(JsonNode feature, int srid) {
    if (!feature.path("type").asText().equals("Feature")) {
      throw InputRow.bad("it is not a GeoJSON Feature");
    }
    JsonNode properties = feature.path("properties");
    // PHP writes an empty object as an empty array.
    if (feature.hasNonNull("properties")
        && !properties.isObject()
        && !List.of("[]", "").contains(text(properties))) {
      throw InputRow.bad("its properties are not an object");
    }
    if (feature.path("place").has("type") && !feature.hasNonNull("geometry")) {
      throw InputRow.bad("its shape is only in JSON-FG's \"place\"; convert the file with ogr2ogr");
    }
    JsonNode geometry = feature.path("geometry");
    return feature.hasNonNull("geometry")
        ? Geometries.withSrid(withMeasures(geometry), commonSrid(geometry, srid(feature, srid)))
        : null;
  }

  /** A position's fourth number is its M. SQL's parser ignores it, so it is read again as a Z. */
  private Geometry withMeasures(JsonNode geometry) {
    Geometry shape = functions.fromGeoJson(geometry.toString());
    int ordinates = positions(geometry).mapToInt(JsonNode::size).max().orElse(0);
    if (ordinates <= Dimensions.XYZ.count()) {
      return shape;
    }
    if (ordinates > Dimensions.XYZM.count()) {
      throw InputRow.bad("a position has more than four numbers");
    }
    JsonNode copy = geometry.deepCopy();
    positions(copy).toList().forEach(position -> ((ArrayNode) position).remove(2));
    Iterator<Coordinate> measures =
        List.of(functions.fromGeoJson(copy.toString()).getCoordinates()).iterator();
    return Geometries.move(
        Dimensions.XYZM.force(shape), 0, vertex -> vertex[3] = measures.next().getZ());
  }

  private static Stream<JsonNode> positions(JsonNode node) {
    if (node.isObject()) {
      return Stream.of(node.path("coordinates"), node.path("geometries"))
          .flatMap(GeoJsonInput::positions);
    }
    return node.path(0).isPojo()
        ? Stream.of(node)
        : Streams.stream(node).flatMap(GeoJsonInput::positions);
  }
}
