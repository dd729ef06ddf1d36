package org.geoquilt.operator.key;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;

/**
 * For each code, the one of its rows that stands for all: the first by {@link Spelling}, column by
 * column. A coder cannot say that, since it keeps one of each column's equal values for all rows.
 * Nothing is held of a column whose equal values are the same.
 */
public final class Representatives {
  private final List<Type> types;

  /** The positions of the columns that are held. */
  private final int[] varying;

  /** By column and code. */
  private final Object[][] values;

  private final BitSet known = new BitSet();
  private long bytes;

  /** Whether two equal values so far may have been spelled differently. */
  private boolean mayDiffer;

  /** The codes from before that. A coder has their first spelling, so nothing is held of them. */
  private int plainCodes;

  public Representatives(List<Type> types) {
    this.types = types;
    varying = IntStream.range(0, types.size()).filter(i -> Spelling.varies(types.get(i))).toArray();
    values = new Object[varying.length][0];
  }

  /** Rows with their codes, which are below a count. */
  public void offer(Batch rows, int[] codes, int count) {
    if (varying.length == 0) {
      return;
    }
    for (int i = 0; i < varying.length && !mayDiffer; i++) {
      mayDiffer = mayHaveOtherSpellings(rows.column(varying[i]));
    }
    if (!mayDiffer) {
      plainCodes = count;
      return;
    }
    makeRoom(count);
    Vector[] columns = new Vector[varying.length];
    Arrays.setAll(columns, i -> rows.column(varying[i]).flat());
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] >= plainCodes
          && (!known.get(codes[row]) || precedes(columns, row, codes[row]))) {
        keep(columns, row, codes[row]);
      }
    }
  }

  /** Floating-point numbers have one spelling each, until a negative zero appears. */
  private static boolean mayHaveOtherSpellings(Vector vector) {
    Vector entries =
        vector instanceof DictionaryVector(DoubleVector few, int[] ids) && few.size() <= ids.length
            ? few
            : vector.flat();
    if (!(entries instanceof DoubleVector(double[] numbers, _))) {
      return true;
    }
    for (double number : numbers) {
      if (Double.doubleToRawLongBits(number) == Long.MIN_VALUE) {
        return true;
      }
    }
    return false;
  }

  private void makeRoom(int count) {
    int held = values[0].length;
    if (count > held) {
      int room = Math.max(count, 2 * held);
      Arrays.setAll(values, i -> Arrays.copyOf(values[i], room));
      bytes += (long) Integer.BYTES * values.length * (room - held);
    }
  }

  private boolean precedes(Vector[] columns, int row, int code) {
    int order = 0;
    for (int i = 0; i < columns.length && order == 0; i++) {
      order = Spelling.compare(columns[i].get(row), values[i][code]);
    }
    return order < 0;
  }

  private void keep(Vector[] columns, int row, int code) {
    known.set(code);
    for (int i = 0; i < columns.length; i++) {
      Object value = columns[i].get(row);
      bytes += HeapSize.ofValue(value) - HeapSize.ofValue(values[i][code]);
      values[i][code] = value;
    }
  }

  /** The rows that stand for these codes, given rows that equal them. */
  public Batch of(int[] codes, Batch equal) {
    List<Vector> columns = new ArrayList<>(equal.columns());
    for (int i = 0; i < varying.length && mayDiffer; i++) {
      Object[] held = values[i];
      Vector plain = equal.column(varying[i]);
      Object[] chosen = new Object[codes.length];
      Arrays.setAll(chosen, row -> codes[row] < plainCodes ? plain.get(row) : held[codes[row]]);
      columns.set(varying[i], Vector.of(types.get(varying[i]), chosen));
    }
    return new Batch(codes.length, columns);
  }

  public long bytes() {
    return bytes;
  }
}
