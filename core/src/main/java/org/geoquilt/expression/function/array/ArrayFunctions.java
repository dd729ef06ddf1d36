package org.geoquilt.expression.function.array;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.INTEGER_ARRAY;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.runtime.HeapGuard;

/** Functions of arrays, defined once for each array type. */
public final class ArrayFunctions {
  /** The number of an array's elements, or of a matrix's rows. */
  public static final String MEMBER_COUNT = "$member_count";

  /** One of those, by its position. */
  public static final String MEMBER = "$member";

  private static final int BOXED_BYTES = 32;

  private ArrayFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    // Drivers list the columns of a key with it.
    registry
        .defineSet("information_schema._pg_expandarray", Type.SMALLINT_ARRAY)
        .returns(
            Type.RECORD_ARRAY,
            row ->
                IntStream.range(0, row.array(0).size())
                    .mapToObj(i -> RecordFields.NUMBERED.of(row.array(0).get(i), i + 1L))
                    .toList());
    registry
        .defineSet("generate_series", INTEGER, INTEGER)
        .optional(INTEGER)
        .returns(INTEGER_ARRAY, ArrayFunctions::series);
    registry.define("boolout", BOOLEAN).returns(TEXT, row -> TextFormat.print(BOOLEAN, row.get(0)));
    for (Type type : Type.values()) {
      if (type.element() != null && !type.isVector()) {
        define(registry, type, type.element());
        defineEditing(registry, type, type.element());
      }
      if (type.member() != null && !type.isVector()) {
        registry.define(MEMBER_COUNT, type).returns(INTEGER, row -> row.array(0).size());
        registry
            .define(MEMBER, type, INTEGER)
            .returns(type.member(), row -> at(row.array(0), row.integer(1)));
      }
    }
  }

  private static void define(FunctionRegistry registry, Type type, Type element) {
    // QGIS reads arrays with it, and booleans with boolout. PostgreSQL's give a cstring.
    registry.define("array_out", type).returns(TEXT, row -> TextFormat.print(type, row.array(0)));
    registry.define("cardinality", type).returns(INTEGER, row -> row.array(0).size());
    registry
        .define("array_length array_upper", type, INTEGER)
        .returns(INTEGER, row -> hasDimension(row) ? row.array(0).size() : null);
    registry
        .define("array_lower", type, INTEGER)
        .returns(INTEGER, row -> hasDimension(row) ? 1 : null);
    registry
        .define("subscript", type, INTEGER)
        .returns(element, row -> at(row.array(0), row.integer(1)));
    registry
        .define("array_position", type, element)
        .returnsGivenNulls(
            INTEGER,
            row -> row.get(0) == null ? null : position(element, row.array(0), row.get(1)));
    registry
        .define("in_array", element, type)
        .returnsGivenNulls(BOOLEAN, row -> contains(element, row.array(1), row.get(0)));
    registry
        .define("array_to_string", type, TEXT)
        .optional(TEXT)
        .returnsGivenNulls(
            TEXT, row -> row.get(0) == null || row.get(1) == null ? null : join(element, row));
    registry
        .define("|| array_cat", type, type)
        .returnsGivenNulls(type, row -> concatenate(row.array(0), row.array(1)));
    registry
        .define("|| array_append", type, element)
        .returnsGivenNulls(
            type, row -> concatenate(row.array(0), Collections.singletonList(row.get(1))));
  }

  private static void defineEditing(FunctionRegistry registry, Type type, Type element) {
    registry
        .define("|| array_prepend", element, type)
        .returnsGivenNulls(
            type, row -> concatenate(Collections.singletonList(row.get(0)), row.array(1)));
    registry.define("slice", type, INTEGER, INTEGER).returns(type, ArrayFunctions::slice);
    registry
        .define("array_remove", type, element)
        .returnsGivenNulls(
            type,
            row ->
                row.get(0) == null
                    ? null
                    : row.array(0).stream()
                        .filter(each -> !notDistinct(element, each, row.get(1)))
                        .toList());
    registry
        .define("&&", type, type)
        .returns(BOOLEAN, row -> row.array(1).stream().anyMatch(isIn(element, row.array(0))));
    registry
        .define("@>", type, type)
        .returns(BOOLEAN, row -> row.array(1).stream().allMatch(isIn(element, row.array(0))));
    registry
        .define("<@", type, type)
        .returns(BOOLEAN, row -> row.array(0).stream().allMatch(isIn(element, row.array(1))));
  }

  private static Predicate<Object> isIn(Type element, List<?> elements) {
    return sought -> sought != null && position(element, elements, sought) != null;
  }

  private static List<?> slice(Arguments row) {
    int to = Math.clamp(row.integer(2), 0, row.array(0).size());
    return row.array(0).subList(Math.clamp(row.integer(1) - 1, 0, to), to);
  }

  private static List<Long> series(Arguments row) {
    long step = row.integer(2, 1);
    if (step == 0) {
      throw Arguments.invalid("step size cannot equal zero");
    }
    long count = Math.max(0, Math.floorDiv(row.integer(1) - row.integer(0), step) + 1);
    HeapGuard.require(count * BOXED_BYTES);
    return LongStream.range(0, count).mapToObj(i -> row.integer(0) + i * step).toList();
  }

  private static boolean hasDimension(Arguments row) {
    return row.integer(1) == 1 && !row.array(0).isEmpty();
  }

  private static Object at(List<?> elements, long position) {
    return position >= 1 && position <= elements.size() ? elements.get((int) position - 1) : null;
  }

  private static Integer position(Type element, List<?> elements, Object sought) {
    for (int i = 0; i < elements.size(); i++) {
      if (notDistinct(element, elements.get(i), sought)) {
        return i + 1;
      }
    }
    return null;
  }

  private static boolean notDistinct(Type type, Object one, Object other) {
    return (one == null || other == null)
        ? Objects.equals(one, other)
        : ValueOrder.equal(type, one, other);
  }

  /** {@code sought = ANY (elements)}. */
  static Boolean contains(Type element, List<?> elements, Object sought) {
    if (elements == null || (sought == null && !elements.isEmpty())) {
      return null;
    }
    boolean found = position(element, elements, sought) != null;
    return (!found && elements.stream().anyMatch(Objects::isNull)) ? null : found;
  }

  private static String join(Type element, Arguments row) {
    return row.array(0).stream()
        .map(each -> each == null ? row.text(2, null) : TextFormat.print(element, each))
        .filter(Objects::nonNull)
        .collect(Collectors.joining(row.text(1)));
  }

  private static List<?> concatenate(List<?> first, List<?> second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return Stream.<Object>concat(first.stream(), second.stream()).toList();
  }
}
