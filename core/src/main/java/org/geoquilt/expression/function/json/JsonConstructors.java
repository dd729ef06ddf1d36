package org.geoquilt.expression.function.json;

import static org.geoquilt.data.type.Type.BPCHAR;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.JSON;
import static org.geoquilt.data.type.Type.JSONB;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.GeoJsonWriter;
import org.geoquilt.data.format.Json;
import org.geoquilt.data.type.RowValue;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.FunctionRegistry;
import org.locationtech.jts.geom.Geometry;

/** Functions that build JSON. {@link JsonOperators} takes it apart. */
public final class JsonConstructors {
  private JsonConstructors() {}

  public static void defineIn(FunctionRegistry registry) {
    define(registry, "json_build_object", JsonConstructors::object);
    define(
        registry,
        "json_build_array",
        row ->
            IntStream.range(0, row.size())
                .mapToObj(i -> json(row.types().get(i), row.get(i)))
                .collect(Collectors.joining(", ", "[", "]")));
    define(
        registry,
        "to_json",
        row -> row.get(0) == null ? null : json(row.types().getFirst(), row.get(0)));
    registry.define("row_to_json", Type.RECORD).returns(JSON, row -> json(Type.RECORD, row.get(0)));
    registry
        .define("st_asgeojson", Type.RECORD)
        .optional(TEXT, INTEGER)
        .returns(TEXT, JsonConstructors::feature);
    for (Type type : Type.values()) {
      if (type.shown().element() != null) {
        registry.define("array_to_json", type).returns(JSON, row -> json(type, row.get(0)));
      }
    }
    // The aggregates, which the grammar turns into functions of what array_agg collects.
    define(
        registry,
        "json_agg",
        row -> row.get(0) == null ? null : list(row.types().getFirst().member(), row.array(0)));
    define(registry, "json_object_agg", row -> row.get(0) == null ? null : pairs(row.array(0)));
  }

  /** The function, and its twin for jsonb. */
  private static void define(
      FunctionRegistry registry, String name, Function<Arguments, String> body) {
    registry.defineVariadic(name, JSON, body::apply);
    registry.defineVariadic(
        name.replace("json", "jsonb"),
        JSONB,
        row -> Optional.ofNullable(body.apply(row)).map(Json::normalised).orElse(null));
  }

  private static String object(Arguments row) {
    if (row.size() % 2 == 1) {
      throw Arguments.invalid("argument list must have even number of elements");
    }
    return IntStream.range(0, row.size() / 2)
        .mapToObj(pair -> member(row.types(), Arrays.asList(row.values()), 2 * pair))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private static String pairs(List<?> records) {
    return records.stream()
        .map(RowValue::of)
        .map(pair -> member(pair.types(), pair.values(), 0))
        .collect(Collectors.joining(", ", "{ ", " }"));
  }

  private static String member(List<Type> types, List<?> values, int key) {
    if (values.get(key) == null) {
      throw Arguments.invalid("a key must not be null");
    }
    if (values.get(key) instanceof List || List.of(JSON, JSONB).contains(types.get(key))) {
      throw Arguments.invalid("key value must be scalar, not array, composite, or json");
    }
    String name = json(types.get(key), values.get(key));
    return (name.startsWith("\"") ? name : Json.quote(name))
        + " : "
        + json(types.get(key + 1), values.get(key + 1));
  }

  private static String list(Type element, List<?> values) {
    StringBuilder out = new StringBuilder("[");
    for (Object value : values) {
      String comma = value instanceof List<?> ? ", \n " : ", ";
      out.append(out.length() > 1 ? comma : "").append(json(element, value));
    }
    return out.append(']').toString();
  }

  /** The named column, or else the first spatial one, is the geometry; the rest are properties. */
  private static String feature(Arguments row) {
    RowValue fields = RowValue.of(row.get(0));
    String name = row.text(1, "");
    int shape =
        IntStream.range(0, fields.names().size())
            .filter(
                i ->
                    fields.types().get(i).isSpatial()
                        && (name.isEmpty() || name.equals(fields.names().get(i))))
            .findFirst()
            .orElseThrow(() -> Arguments.invalid("geometry column is missing"));
    String geometry =
        fields.values().get(shape) instanceof Geometry value
            ? GeoJsonWriter.write(
                value,
                (int) row.integer(2, GeoJsonWriter.DEFAULT_DECIMALS),
                GeoJsonWriter.SHORT_CRS_UNLESS_WGS_84,
                CrsTables::authority)
            : "{\"type\": null}";
    Stream<Json.Member> properties =
        IntStream.range(0, fields.names().size())
            .filter(i -> i != shape)
            .mapToObj(i -> field(fields, i));
    return "{\"type\": \"Feature\", \"geometry\": %s, \"properties\": %s}"
        .formatted(geometry, Json.join(true, properties));
  }

  private static Json.Member field(RowValue fields, int i) {
    return new Json.Member(
        fields.names().get(i), json(fields.types().get(i), fields.values().get(i)));
  }

  private static String json(Type type, Object value) {
    if (value == null) {
      return "null";
    }
    if (type == Type.RECORD) {
      RowValue fields = RowValue.of(value);
      return IntStream.range(0, fields.names().size())
          .mapToObj(i -> field(fields, i))
          .map(field -> Json.quote(field.key()) + ":" + field.value())
          .collect(Collectors.joining(",", "{", "}"));
    }
    if (value instanceof List<?> elements) {
      return elements.stream()
          .map(each -> json(type.member(), each))
          .collect(Collectors.joining(",", "[", "]"));
    }
    String text =
        type == BPCHAR
            ? (String) value
            : (String) Casts.convert(value, type, type == GEOMETRY ? JSON : TEXT);
    return switch (type) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB, GEOMETRY -> text;
      case REAL, DOUBLE -> Double.isFinite((Double) value) ? text : Json.quote(text);
      case TIMESTAMP, TIMESTAMPTZ ->
          Json.quote(text.replaceFirst(" ", "T").replaceFirst("(T.*[+-]\\d\\d)(?!:)", "$1:00"));
      default -> Json.quote(text);
    };
  }
}
