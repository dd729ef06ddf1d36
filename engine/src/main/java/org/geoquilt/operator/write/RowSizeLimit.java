package org.geoquilt.operator.write;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.RowConstraints;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;

/**
 * Refuses a row that could be stored, but not backed up or restored. On its way through COPY a row
 * is in a node's heap several times, in buffers that grow by doubling.
 */
final class RowSizeLimit {
  private static final long MAX_BYTES = Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** A row of this size fits any heap, so the other node's is not asked for. */
  private static final long SMALL_BYTES = 4 << 20;

  /** The most columns that a table can have are about a small row if each has such a value. */
  private static final long SHORT_BYTES = 4 << 10;

  /** No character takes more than a backslash in an array, which is doubled twice. */
  private static final int MOST_BYTES_A_CHARACTER = 4;

  /** Each part of a shape has a header, even if it is empty. */
  private static final int PART_BYTES = 9;

  /** This covers the text of a timestamp or a floating-point number, and its box in an array. */
  private static final int OTHER_BYTES = 24;

  /**
   * A backup decodes values, and an array of letters or a shape of many parts then takes dozens of
   * times its bytes. So a value counts at least as its objects' size divided by this.
   */
  private static final int MOST_GROWTH = 3;

  private static final CharMatcher ESCAPED = CharMatcher.anyOf("\\\b\f\n\r\t\013");

  private RowSizeLimit() {}

  /**
   * Fails with 54000 if a row is too long, wherever its values come from. A stored row may be over
   * the limit already, and can still be changed as long as it gets only short values.
   */
  static void check(RowConstraints constraints, Batch rows, LongSupplier otherHeap) {
    List<Vector> columns = new ArrayList<>();
    List<Vector> assigned = new ArrayList<>();
    for (int position = 0; position < rows.columns().size(); position++) {
      if (!constraints.carried().contains(position)) {
        measurable(rows.column(position)).ifPresent(assigned::add);
      }
    }
    columns.addAll(assigned);
    if (!assigned.isEmpty()) {
      constraints
          .carried()
          .forEach(position -> measurable(rows.column(position)).ifPresent(columns::add));
    }
    long longest = 0;
    for (int row = 0; row < rows.size() && !columns.isEmpty(); row++) {
      if (bytes(columns, row, text -> (long) MOST_BYTES_A_CHARACTER * text.length()) > SMALL_BYTES
          && hasLongValue(assigned, row)) {
        longest = Math.max(longest, bytes(columns, row, RowSizeLimit::escapedBytes));
      }
    }
    if (longest > SMALL_BYTES) {
      long limit = Math.min(MAX_BYTES, otherHeap.getAsLong() / 16);
      if (longest > limit) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a row of \"%s\" is longer than %d MiB".formatted(constraints.table(), limit >> 20),
            "A row can take a sixteenth of a node's heap, and at most 512 MiB. Split it, or give the nodes more memory.",
            null);
      }
    }
  }

  /** Returns nothing for numbers and plain points, which are always short. */
  private static Optional<Vector> measurable(Vector column) {
    return Optional.of(column)
        .filter(values -> PointColumn.of(values) == null)
        .map(
            values ->
                values instanceof DictionaryVector(ObjectVector _, _) ? values : values.flat())
        .filter(values -> !(values instanceof LongVector || values instanceof DoubleVector));
  }

  private static boolean hasLongValue(List<Vector> columns, int row) {
    return columns.stream()
        .anyMatch(column -> bytes(List.of(column), row, RowSizeLimit::escapedBytes) > SHORT_BYTES);
  }

  private static long escapedBytes(String text) {
    return text.chars()
        .mapToLong(unit -> unit >= 0x800 ? 3 : unit >= 0x80 || ESCAPED.matches((char) unit) ? 2 : 1)
        .sum();
  }

  private static long bytes(List<Vector> columns, int row, ToLongFunction<String> ofText) {
    long bytes = 0;
    for (Vector column : columns) {
      Object value = column.get(row);
      bytes += Math.max(bytes(value, ofText), HeapSize.ofValue(value) / MOST_GROWTH);
    }
    return bytes;
  }

  private static long bytes(Object value, ToLongFunction<String> ofText) {
    return switch (value) {
      case String text -> ofText.applyAsLong(text);
      case Geometry shape -> bytes(shape);
      case BigDecimal number -> number.precision() + Math.abs((long) number.scale());
      case byte[] binary -> 2L * binary.length;
      case List<?> array -> array.stream().mapToLong(element -> 1 + bytes(element, ofText)).sum();
      case null, default -> OTHER_BYTES;
    };
  }

  private static long bytes(Geometry shape) {
    if (shape instanceof GeometryCollection) {
      return PART_BYTES
          + IntStream.range(0, shape.getNumGeometries())
              .mapToLong(part -> bytes(shape.getGeometryN(part)))
              .sum();
    }
    Coordinate first = shape.getCoordinate();
    int dimensions =
        first == null
            ? 0
            : 2 + (Double.isNaN(first.getZ()) ? 0 : 1) + (Double.isNaN(first.getM()) ? 0 : 1);
    return PART_BYTES + (long) Double.BYTES * dimensions * shape.getNumPoints();
  }
}
