package org.geoquilt.data.type;

import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.geoquilt.data.codec.ByteSink;
import org.geoquilt.data.codec.ByteSource;
import org.geoquilt.data.codec.ValueCodec;
import org.geoquilt.data.format.Ascii;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A row as a value. It carries its own names and types, since {@link Type#RECORD} says nothing of
 * them. Boxed, it is a list of three lists, so that all which handles arrays can carry it.
 */
public record RowValue(List<String> names, List<Type> types, List<?> values) {
  public static RowValue of(Object boxed) {
    List<?> lists = (List<?>) boxed;
    return new RowValue(
        ((List<?>) lists.get(0)).stream().map(String.class::cast).toList(),
        ((List<?>) lists.get(1)).stream().map(name -> Type.valueOf((String) name)).toList(),
        (List<?>) lists.get(2));
  }

  /** A function that boxes the values of rows with these fields. */
  public static Function<List<?>, Object> boxing(List<String> names, List<Type> types) {
    List<String> typeNames = types.stream().map(Type::name).toList();
    return values -> List.of(names, typeNames, values);
  }

  /** The value of a boxed row's field. */
  public static Object field(Object boxed, String name, Type type) {
    List<?> lists = (List<?>) boxed;
    int position = ((List<?>) lists.get(0)).indexOf(name);
    if (position < 0 || !((List<?>) lists.get(1)).get(position).equals(type.name())) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "the record has no column \"%s\" of type %s".formatted(name, type.sqlName()));
    }
    return ((List<?>) lists.get(2)).get(position);
  }

  /** Bytes that, unlike PostgreSQL's binary format, keep the names. */
  public static byte[] pack(Object boxed) {
    ByteSink sink = new ByteSink();
    ValueCodec.write(boxed, sink);
    return sink.toBytes();
  }

  public static Object unpack(byte[] packed) {
    return ValueCodec.read(new ByteSource(packed));
  }

  public String print() {
    StringJoiner out = new StringJoiner(",", "(", ")");
    for (int i = 0; i < values.size(); i++) {
      out.add(values.get(i) == null ? "" : quote(TextFormat.print(types.get(i), values.get(i))));
    }
    return out.toString();
  }

  private static String quote(String field) {
    boolean plain =
        !field.isEmpty()
            && field.chars().noneMatch(c -> Ascii.isSpace(c) || "(),\"\\".indexOf(c) >= 0);
    return plain ? field : '"' + field.replace("\\", "\\\\").replace("\"", "\"\"") + '"';
  }

  /** Field by field, with NULL last. */
  int compareWith(RowValue other) {
    if (!types.equals(other.types)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "cannot compare records of different types");
    }
    int order = 0;
    for (int i = 0; i < values.size() && order == 0; i++) {
      Type type = types.get(i);
      order =
          Comparator.nullsLast((a, b) -> ValueOrder.compare(type, a, b))
              .compare(values.get(i), other.values.get(i));
    }
    return order;
  }

  Object key() {
    return IntStream.range(0, values.size())
        .mapToObj(i -> values.get(i) == null ? null : ValueOrder.key(types.get(i), values.get(i)))
        .toList();
  }
}
