package org.geoquilt.expression.function;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.INTEGER_ARRAY;
import static org.geoquilt.data.type.Type.TEXT;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.type.RowValue;
import org.geoquilt.data.type.Type;

/**
 * The records that functions return. A field's name decides its type, whichever record has it, so
 * {@code (x).geom} can be typed without knowing where x came from.
 */
public enum RecordFields {
  DUMP("st_dump st_dumppoints st_dumprings st_dumpsegments", "path", "geom"),
  CELL("st_squaregrid st_hexagongrid", "geom", "i", "j"),
  BOUNDING_CIRCLE("st_minimumboundingradius", "center", "radius"),
  INSCRIBED_CIRCLE("st_maximuminscribedcircle", "center", "nearest", "radius"),
  VALIDITY("st_isvaliddetail", "valid", "reason", "location"),
  PAIR("json_each_text jsonb_each_text", "key", "value"),
  KEYWORD("pg_get_keywords", "word", "catcode"),
  OPTION("pg_options_to_table", "option_name", "option_value"),
  NUMBERED("information_schema._pg_expandarray", "x", "n");

  /** The functions that ask whether all the fields of any record are NULL, and whether some is. */
  public static final String ALL_NULL = "all_fields_null";

  public static final String ANY_NULL = "any_field_null";

  private final String functions;
  private final ImmutableList<String> fields;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Function<List<?>, Object> boxing;

  RecordFields(String functions, String... fields) {
    this.functions = functions;
    this.fields = ImmutableList.copyOf(fields);
    boxing = RowValue.boxing(this.fields, this.fields.stream().map(RecordFields::typeOf).toList());
  }

  /** None if the function returns no record. */
  public static List<String> fieldsOf(String function) {
    return Stream.of(values())
        .filter(type -> List.of(type.functions.split(" ", -1)).contains(function))
        .findAny()
        .<List<String>>map(type -> type.fields)
        .orElse(List.of());
  }

  /** The name of the function that reads a field. */
  public static String accessor(String field) {
    return "." + field;
  }

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define(ALL_NULL, Type.RECORD)
        .returns(
            BOOLEAN, row -> RowValue.of(row.get(0)).values().stream().allMatch(Objects::isNull));
    registry
        .define(ANY_NULL, Type.RECORD)
        .returns(
            BOOLEAN, row -> RowValue.of(row.get(0)).values().stream().anyMatch(Objects::isNull));
    Stream.of(values())
        .flatMap(type -> type.fields.stream())
        .distinct()
        .forEach(
            field ->
                registry
                    .define(accessor(field), Type.RECORD)
                    .returns(
                        typeOf(field), row -> RowValue.field(row.get(0), field, typeOf(field))));
  }

  private static Type typeOf(String field) {
    return switch (field) {
      case "geom", "center", "nearest", "location" -> GEOMETRY;
      case "path" -> INTEGER_ARRAY;
      case "i", "j", "n" -> INTEGER;
      case "x" -> Type.SMALLINT;
      case "radius" -> DOUBLE;
      case "valid" -> BOOLEAN;
      case "reason" -> Type.VARCHAR;
      default -> TEXT;
    };
  }

  public Object of(Object... values) {
    return boxing.apply(Arrays.asList(values));
  }
}
