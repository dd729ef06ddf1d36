package org.geoquilt.expression.function.json;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.JSON;
import static org.geoquilt.data.type.Type.JSONB;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.TEXT_ARRAY;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.format.Json;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;

/** Operators and functions that look into JSON, or change it. */
public final class JsonOperators {
  private JsonOperators() {}

  public static void defineIn(FunctionRegistry registry) {
    for (Type key : List.of(TEXT, INTEGER)) {
      registry
          .define("subscript", JSONB, key)
          .returns(JSONB, row -> follow(row.text(0), List.of(row.get(1).toString())));
    }
    for (Type type : List.of(JSON, JSONB)) {
      String prefix = type.sqlName();
      step(registry, "->", type, TEXT, row -> member(row.text(0), row.text(1)));
      step(
          registry,
          "->",
          type,
          INTEGER,
          row -> element(type == JSONB ? scalarInArray(row.text(0)) : row.text(0), row.integer(1)));
      step(registry, "#>", type, TEXT_ARRAY, row -> follow(row.text(0).strip(), row.array(1)));
      registry.define(prefix + "_typeof", type).returns(TEXT, row -> Json.kind(row.text(0)));
      registry
          .define(prefix + "_array_length", type)
          .returns(INTEGER, row -> members(row, "array").size());
      registry
          .defineSet(prefix + "_array_elements", type)
          .returns(
              type.array(), row -> members(row, "array").stream().map(Json.Member::value).toList());
      registry
          .defineSet(prefix + "_array_elements_text", type)
          .returns(
              TEXT_ARRAY,
              row ->
                  members(row, "array").stream().map(each -> Json.asText(each.value())).toList());
      registry
          .defineSet(prefix + "_object_keys", type)
          .returns(
              TEXT_ARRAY, row -> members(row, "object").stream().map(Json.Member::key).toList());
      registry
          .defineSet(prefix + "_each_text", type)
          .returns(
              Type.RECORD_ARRAY,
              row ->
                  members(row, "object").stream()
                      .map(each -> RecordFields.PAIR.of(each.key(), Json.asText(each.value())))
                      .toList());
    }
    registry
        .define("?", JSONB, TEXT)
        .returns(
            BOOLEAN,
            row ->
                Json.members(row.text(0)).stream().anyMatch(each -> isNamed(each, row.text(1)))
                    || row.text(0).equals(Json.quote(row.text(1))));
    registry.define("@>", JSONB, JSONB).returns(BOOLEAN, row -> contains(row.text(0), row.text(1)));
    registry.define("<@", JSONB, JSONB).returns(BOOLEAN, row -> contains(row.text(1), row.text(0)));
    registry
        .define("-", JSONB, TEXT)
        .returns(JSONB, row -> without(row.text(0), List.of(row.text(1))));
    registry
        .define("-", JSONB, TEXT_ARRAY)
        .returns(JSONB, row -> without(row.text(0), row.array(1)));
    registry
        .define("||", JSONB, JSONB)
        .returns(JSONB, row -> concatenate(row.text(0), row.text(1)));
  }

  /** The operator, and its twin that gives text. */
  private static void step(
      FunctionRegistry registry,
      String symbol,
      Type type,
      Type key,
      Function<Arguments, String> body) {
    registry.define(symbol, type, key).returns(type, body::apply);
    registry
        .define(symbol + ">", type, key)
        .returns(TEXT, row -> Optional.ofNullable(body.apply(row)).map(Json::asText).orElse(null));
  }

  private static boolean is(String kind, String value) {
    return Json.kind(value).equals(kind);
  }

  private static List<Json.Member> members(Arguments row, String kind) {
    if (!is(kind, row.text(0))) {
      throw Arguments.invalid("expected a JSON " + kind + ", not: " + Json.kind(row.text(0)));
    }
    return Json.members(row.text(0));
  }

  private static String member(String object, String key) {
    return Json.members(object).reversed().stream()
        .filter(each -> key.equals(each.key()))
        .findFirst()
        .map(Json.Member::value)
        .orElse(null);
  }

  /** A negative index counts from the end. */
  private static String element(String array, long index) {
    List<Json.Member> all = is("array", array) ? Json.members(array) : List.of();
    long at = index < 0 ? index + all.size() : index;
    return at >= 0 && at < all.size() ? all.get((int) at).value() : null;
  }

  private static String follow(String value, List<?> path) {
    for (Object step : path) {
      if (value == null || !(step instanceof String key)) {
        return null;
      }
      value =
          is("array", value) && key.matches("\\s*[+-]?[0-9]{1,18}")
              ? element(value, Long.parseLong(key.strip()))
              : member(value, key);
    }
    return value;
  }

  /** By its key; or, in an array, by being that string. */
  private static boolean isNamed(Json.Member member, Object name) {
    return name != null
        && (member.key() == null
            ? member.value().equals(Json.quote((String) name))
            : member.key().equals(name));
  }

  private static String without(String value, List<?> names) {
    if (!isNested(value)) {
      throw Arguments.invalid("cannot delete from scalar");
    }
    return Json.join(
        is("object", value),
        Json.members(value).stream()
            .filter(each -> names.stream().noneMatch(name -> isNamed(each, name))));
  }

  private static boolean isNested(String value) {
    return is("object", value) || is("array", value);
  }

  /** A jsonb scalar is held as an array of one, and in places behaves so. */
  private static String scalarInArray(String value) {
    return isNested(value) ? value : "[" + value + "]";
  }

  private static String concatenate(String left, String right) {
    boolean objects = is("object", left) && is("object", right);
    Stream<Json.Member> all =
        Stream.of(left, right)
            .flatMap(
                side ->
                    objects || is("array", side)
                        ? Json.members(side).stream()
                        : Stream.of(new Json.Member(null, side)));
    return Json.normalised(Json.join(objects, all));
  }

  /** An array contains a bare scalar too, but only at the top. */
  private static boolean contains(String whole, String part) {
    return holds(whole, is("array", whole) ? scalarInArray(part) : part);
  }

  private static boolean holds(String whole, String part) {
    if (!is(Json.kind(whole), part) || !isNested(part)) {
      return (is("number", whole) && is("number", part))
          ? new BigDecimal(whole).compareTo(new BigDecimal(part)) == 0
          : whole.equals(part);
    }
    List<Json.Member> offered = Json.members(whole);
    return Json.members(part).stream()
        .allMatch(
            sought ->
                offered.stream()
                    .anyMatch(
                        each ->
                            Objects.equals(each.key(), sought.key())
                                && holds(each.value(), sought.value())));
  }
}
