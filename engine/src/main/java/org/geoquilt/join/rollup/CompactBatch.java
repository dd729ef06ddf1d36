package org.geoquilt.join.rollup;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Function;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.ColumnCoder;

/**
 * Rows that stay on the heap for long. Reading them is bound by memory, so integers that lie close
 * together take two or four bytes, texts are dictionaries, and a column of NULLs takes nothing.
 * Short byte strings, such as the states of distinct counts, share one array: as objects they would
 * take three times the room, and the collector would have to visit each.
 */
final class CompactBatch {
  /** Longer byte strings gain little, and many rows may share one. */
  private static final int LONGEST_MEAN_BYTES = 64;

  private final List<Function<int[], Vector>> columns = new ArrayList<>();
  private long bytes;

  CompactBatch(Batch flat, List<Type> types) {
    for (Vector column : flat.columns()) {
      columns.add(compact(column, types.get(columns.size())));
    }
  }

  private Function<int[], Vector> compact(Vector column, Type type) {
    if (column instanceof ObjectVector(Object[] values)
        && Arrays.stream(values).allMatch(Objects::isNull)) {
      return rows -> Vector.constant(type, null, rows.length);
    } else if (column instanceof ObjectVector(Object[] values) && areShortByteStrings(values)) {
      return asOneArray(values);
    } else if (column instanceof LongVector(long[] values, boolean[] nulls) && nulls == null) {
      LongSummaryStatistics range = Arrays.stream(values).summaryStatistics();
      long span = range.getMax() - range.getMin();
      if (values.length > 0 && span >= 0 && span <= Integer.MAX_VALUE) {
        return span <= Character.MAX_VALUE
            ? asChars(values, range.getMin())
            : asInts(values, range.getMin());
      }
    }
    Vector kept = type == Type.TEXT ? asDictionary(column) : column;
    bytes += HeapSize.retainedBy(new Batch(kept.size(), List.of(kept)));
    return kept::take;
  }

  private static boolean areShortByteStrings(Object[] values) {
    return Arrays.stream(values).allMatch(byte[].class::isInstance)
        && Arrays.stream(values).mapToLong(value -> ((byte[]) value).length).sum()
            <= Math.min(Integer.MAX_VALUE / 2, (long) LONGEST_MEAN_BYTES * values.length);
  }

  private Function<int[], Vector> asOneArray(Object[] values) {
    byte[][] strings = Arrays.copyOf(values, values.length, byte[][].class);
    int[] starts = new int[strings.length + 1];
    for (int row = 0; row < strings.length; row++) {
      starts[row + 1] = starts[row] + strings[row].length;
    }
    byte[] kept = Bytes.concat(strings);
    bytes += kept.length + (long) Integer.BYTES * starts.length;
    return rows -> {
      Object[] taken = new Object[rows.length];
      for (int at = 0; at < taken.length; at++) {
        taken[at] = Arrays.copyOfRange(kept, starts[rows[at]], starts[rows[at] + 1]);
      }
      return new ObjectVector(taken);
    };
  }

  private static Vector asDictionary(Vector texts) {
    ColumnCoder coder = new ColumnCoder(Type.TEXT);
    int[] codes = coder.encode(texts);
    return new DictionaryVector(coder.decode(RowNumbers.range(0, coder.size())), codes);
  }

  private Function<int[], Vector> asChars(long[] values, long least) {
    char[] kept = new char[values.length];
    for (int row = 0; row < kept.length; row++) {
      kept[row] = (char) (values[row] - least);
    }
    bytes += (long) Character.BYTES * kept.length;
    return rows -> {
      long[] taken = new long[rows.length];
      for (int at = 0; at < taken.length; at++) {
        taken[at] = least + kept[rows[at]];
      }
      return new LongVector(taken);
    };
  }

  private Function<int[], Vector> asInts(long[] values, long least) {
    int[] kept = new int[values.length];
    Arrays.setAll(kept, row -> (int) (values[row] - least));
    bytes += (long) Integer.BYTES * kept.length;
    return rows -> {
      long[] taken = new long[rows.length];
      for (int at = 0; at < taken.length; at++) {
        taken[at] = least + kept[rows[at]];
      }
      return new LongVector(taken);
    };
  }

  /** None of the rows may be negative. */
  Batch take(int[] rows) {
    List<Vector> taken = new ArrayList<>(columns.size());
    columns.forEach(column -> taken.add(column.apply(rows)));
    return new Batch(rows.length, taken);
  }

  long heapBytes() {
    return bytes;
  }
}
