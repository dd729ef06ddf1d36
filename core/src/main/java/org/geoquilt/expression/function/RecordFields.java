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
 * {@code (x).geom} can be typed without knowing where x came from. A few fields of rasters' records
 * are exceptions, which are read only where that is known.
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
  NUMBERED("information_schema._pg_expandarray", "x", "n"),
  SUMMARY("st_summarystats st_summarystatsagg", "count", "sum", "mean", "stddev", "min", "max"),
  VALUE_COUNT("st_valuecount", "value", "count"),
  PIXEL("st_worldtorastercoord", "columnx", "rowy"),
  CORNER("st_rastertoworldcoord", "longitude", "latitude"),
  RASTER(
      "st_metadata",
      "upperleftx upperlefty width height scalex scaley skewx skewy srid numbands".split(" ")),
  BAND(
      "st_bandmetadata",
      "pixeltype nodatavalue isoutdb path outdbbandnum filesize filetimestamp".split(" "));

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
    boxing =
        RowValue.boxing(
            this.fields, this.fields.stream().map(field -> typeOf(functions, field)).toList());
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

  /** Returns the accessor for a record of this function, given the one for any record. */
  public static String accessor(String accessor, String function) {
    String field = accessor.substring(1);
    return typeOf(function, field) == typeOf(field) ? accessor : accessor + "_of_" + function;
  }

  /** Returns whether an accessor's field has another type in some record. */
  public static boolean dependsOnFunction(String accessor) {
    return accessor.startsWith(accessor(""))
        && Stream.of(values())
            .anyMatch(type -> !accessor(accessor, type.functions).equals(accessor));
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
    for (RecordFields record : values()) {
      for (String field : record.fields) {
        String name = accessor(accessor(field), record.functions);
        Type type = typeOf(record.functions, field);
        if (!registry.has(name)) {
          registry
              .define(name, Type.RECORD)
              .returns(type, row -> RowValue.field(row.get(0), field, type));
        }
      }
    }
  }

  private static Type typeOf(String function, String field) {
    return switch (function + "." + field) {
      case "st_valuecount.value" -> DOUBLE;
      case "st_valuecount.count" -> INTEGER;
      case "st_bandmetadata.path" -> TEXT;
      default -> typeOf(field);
    };
  }

  private static Type typeOf(String field) {
    return switch (field) {
      case "geom", "center", "nearest", "location" -> GEOMETRY;
      case "path" -> INTEGER_ARRAY;
      case "i", "j", "n" -> INTEGER;
      case "x" -> Type.SMALLINT;
      case "width", "height", "srid", "numbands", "columnx", "rowy", "outdbbandnum" -> INTEGER;
      case "count", "filesize", "filetimestamp" -> Type.BIGINT;
      case "radius", "sum", "mean", "stddev", "min", "max", "longitude", "latitude" -> DOUBLE;
      case "upperleftx", "upperlefty", "scalex", "scaley", "skewx", "skewy", "nodatavalue" ->
          DOUBLE;
      case "valid", "isoutdb" -> BOOLEAN;
      case "reason" -> Type.VARCHAR;
      default -> TEXT;
    };
  }

  public Object of(Object... values) {
    return boxing.apply(Arrays.asList(values));
  }
}
