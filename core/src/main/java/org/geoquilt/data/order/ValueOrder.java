package org.geoquilt.data.order;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.type.Collation;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Matrices;
import org.geoquilt.data.type.RowValue;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Geometry;

/**
 * Order, equality and hashing of values that are not NULL, as in PostgreSQL: NaN equals itself and
 * exceeds everything, -0 equals 0, a number's scale and a char's padding do not count, and text is
 * in the "C" collation. Geometries are equal when their bytes are. Hashes are the same in every
 * process.
 */
public final class ValueOrder {
  private static final CharMatcher PADDING = CharMatcher.is(' ');

  private ValueOrder() {}

  public static int compare(Type type, Object left, Object right) {
    return switch (left) {
      case Long number -> Long.compare(number, (Long) right);
      case Double number -> compareDoubles(number, (Double) right);
      case String json when type == Type.JSONB -> JsonOrder.compare(json, (String) right);
      case String text ->
          Collation.compare(significant(type, text), significant(type, (String) right));
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case Interval interval -> interval.spanMicros().compareTo(((Interval) right).spanMicros());
      case Geometry shape ->
          ShapeOrder.compare(new ShapeOrder(type, shape), new ShapeOrder(type, (Geometry) right));
      case List<?> _ when type == Type.RECORD ->
          compareRecords(RowValue.of(left), RowValue.of(right));
      case List<?> rows when type.isMatrix() -> {
        int order = compare(type.shown(), Matrices.elements(rows), Matrices.elements(right));
        yield order != 0 ? order : Integer.compare(rows.size(), ((List<?>) right).size());
      }
      case List<?> elements -> compareArrays(type.element(), elements, (List<?>) right);
      default ->
          Arrays.compareUnsigned(BinaryFormat.write(type, left), BinaryFormat.write(type, right));
    };
  }

  public static boolean equal(Type type, Object left, Object right) {
    return (left instanceof String || left instanceof Geometry)
        ? key(type, left).equals(key(type, right))
        : compare(type, left, right) == 0;
  }

  public static int hash(Type type, Object value) {
    return key(type, value).hashCode();
  }

  /** An object whose {@code equals} and {@code hashCode} are SQL's for this value. */
  public static Object key(Type type, Object value) {
    return switch (value) {
      case String text -> type == Type.JSONB ? JsonOrder.key(text) : significant(type, text);
      case Long _ -> value;
      case Double number -> canonicalBits(number);
      case BigDecimal number -> number.stripTrailingZeros();
      case Interval interval -> interval.spanMicros();
      case List<?> _ when type == Type.RECORD -> recordKey(RowValue.of(value));
      case List<?> elements ->
          elements.stream().map(each -> each == null ? null : key(type.member(), each)).toList();
      default -> ByteBuffer.wrap(BinaryFormat.write(type, value));
    };
  }

  private static String significant(Type type, String text) {
    return type == Type.BPCHAR ? PADDING.trimTrailingFrom(text) : text;
  }

  public static int compareDoubles(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  /** Bits that are the same exactly for equal values. */
  public static long canonicalBits(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  private static int compareArrays(Type element, List<?> left, List<?> right) {
    Comparator<Object> order = Comparator.nullsLast((a, b) -> compare(element, a, b));
    return Arrays.compare(left.toArray(), right.toArray(), order);
  }

  /** Field by field, with NULL last. */
  private static int compareRecords(RowValue left, RowValue right) {
    if (!left.types().equals(right.types())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "cannot compare records of different types");
    }
    int order = 0;
    for (int i = 0; i < left.values().size() && order == 0; i++) {
      Type type = left.types().get(i);
      order =
          Comparator.nullsLast((a, b) -> compare(type, a, b))
              .compare(left.values().get(i), right.values().get(i));
    }
    return order;
  }

  private static Object recordKey(RowValue row) {
    List<?> values = row.values();
    return IntStream.range(0, values.size())
        .mapToObj(i -> values.get(i) == null ? null : key(row.types().get(i), values.get(i)))
        .toList();
  }
}
