package org.geoquilt.client.read;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Type;

/**
 * Where the values of a field hold durations. Parquet stores those as bare counts, and only the
 * Arrow schema has their unit.
 *
 * @param places how many decimal places of a second the counts have, if the field is a duration
 */
record ArrowDurations(String name, byte type, int places, List<ArrowDurations> members) {
  /** Returns so many sibling fields in their order, by their {@link DistinctNames}. */
  static Map<String, Field> byName(int count, IntFunction<Field> fieldAt) {
    List<Field> fields = IntStream.range(0, count).mapToObj(fieldAt).toList();
    List<String> names = DistinctNames.of(fields.stream().map(Field::name).toList());
    Map<String, Field> named = new LinkedHashMap<>();
    IntStream.range(0, count).forEach(at -> named.put(names.get(at), fields.get(at)));
    return named;
  }

  static ArrowDurations of(Map.Entry<String, Field> named) {
    Field field = named.getValue();
    // The units are numbered from seconds on, in steps of a thousand.
    int places =
        field.typeType() == Type.Duration ? 3 * ((Duration) field.type(new Duration())).unit() : 0;
    return new ArrowDurations(
        named.getKey(),
        field.typeType(),
        places,
        byName(field.childrenLength(), field::children).entrySet().stream()
            .map(ArrowDurations::of)
            .toList());
  }

  boolean isDuration() {
    return type == Type.Duration;
  }

  boolean hasAny() {
    return isDuration() || members.stream().anyMatch(ArrowDurations::hasAny);
  }

  /** Returns a {@link ParquetValues#value} with the text of an interval for each duration. */
  Object withUnits(Object value) {
    return switch (value) {
      case Long count when isDuration() ->
          BigDecimal.valueOf(count, places).toPlainString() + " seconds";
      case List<?> items when members.size() == 1 ->
          items.stream().map(members.getFirst()::withUnits).toList();
      case Map<?, ?> entries when type == Type.Map -> members.getFirst().entriesWithUnits(entries);
      case Map<?, ?> fields -> {
        Map<Object, Object> result = new LinkedHashMap<>(fields);
        members.forEach(
            member -> result.replace(member.name, member.withUnits(fields.get(member.name))));
        yield result;
      }
      case null, default -> value;
    };
  }

  private Map<Object, Object> entriesWithUnits(Map<?, ?> entries) {
    ArrowDurations keys = members.getFirst();
    Map<Object, Object> result = new LinkedHashMap<>();
    entries.forEach(
        (key, value) ->
            result.put(
                keys.isDuration() ? keys.withUnits(Long.valueOf(key.toString())) : key,
                members.getLast().withUnits(value)));
    return result;
  }
}
