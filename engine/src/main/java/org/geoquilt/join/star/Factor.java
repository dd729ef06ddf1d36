package org.geoquilt.join.star;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.ColumnCoder;

/**
 * One side of a factorised join: points, or the tuples of shapes that the joins found. Each row is
 * paired with all those of the other side that have its slot.
 *
 * @param values by operand; null for the other side's, and for those that are no longer needed
 * @param weights how many rows each stands for; null if only for itself
 * @param states by the position of a call, its state over those rows
 */
record Factor(Vector[] values, int[] slots, long[] weights, Map<Integer, Batch> states) {
  /** Rows that are alike, numbered from 0, with the first row of each class. */
  record Classes(int[] ofRow, int[] firstRows) {
    int size() {
      return firstRows.length;
    }
  }

  int size() {
    return slots.length;
  }

  /** Finds rows with one slot and the very same values of some operands; null if it cannot tell. */
  Classes classify(BitSet operands, Numbering numbering) {
    int[] classes = slots.clone();
    int size = -1;
    for (int i = operands.nextSetBit(0); i >= 0; i = operands.nextSetBit(i + 1)) {
      List<long[]> digits = values[i] == null ? List.of() : digitsOf(values[i]);
      if (digits == null) {
        return null;
      }
      for (long[] digit : digits) {
        size = numbering.number(classes, digit);
      }
    }
    size = size < 0 ? numbering.number(classes, classes.length) : size;
    return new Classes(classes, Arrays.copyOf(numbering.firstRows(), size));
  }

  /** Returns numbers that are all equal only for the very same values, or else null. */
  private static List<long[]> digitsOf(Vector vector) {
    return switch (vector) {
      case LongVector(long[] numbers, boolean[] nulls) -> withNulls(numbers, nulls);
      case DoubleVector(double[] numbers, boolean[] nulls) -> {
        long[] bits = new long[numbers.length];
        for (int row = 0; row < bits.length; row++) {
          bits[row] = Double.doubleToRawLongBits(numbers[row]);
        }
        yield withNulls(bits, nulls);
      }
      case DictionaryVector(DoubleVector _, _) -> digitsOf(vector.flat());
      case DictionaryVector(_, int[] ids) -> List.of(Arrays.stream(ids).asLongStream().toArray());
      case ObjectVector(Object[] objects) when areTexts(objects) ->
          digitsOf(new DictionaryVector(vector, new ColumnCoder(Type.TEXT).encode(vector)));
      default -> null;
    };
  }

  private static boolean areTexts(Object[] objects) {
    return Arrays.stream(objects).allMatch(value -> value == null || value instanceof String);
  }

  private static List<long[]> withNulls(long[] digits, boolean[] nulls) {
    if (nulls == null) {
      return List.of(digits);
    }
    long[] flags = new long[digits.length];
    for (int row = 0; row < flags.length; row++) {
      flags[row] = nulls[row] ? 1 : 0;
    }
    return List.of(digits, flags);
  }

  /** Returns one row for each class of rows that count once, with only these operands. */
  Factor merge(Classes classes, BitSet operands, Map<Integer, Batch> statesOfClasses) {
    long[] counts = new long[classes.size()];
    for (int each : classes.ofRow) {
      counts[each]++;
    }
    Factor firsts = take(classes.firstRows, operands);
    return new Factor(firsts.values, firsts.slots, counts, statesOfClasses);
  }

  /** Returns some rows, with only these operands. */
  Factor take(int[] rows, BitSet operands) {
    Vector[] kept = new Vector[values.length];
    for (int i = operands.nextSetBit(0); i >= 0; i = operands.nextSetBit(i + 1)) {
      kept[i] = values[i] == null ? null : values[i].take(rows);
    }
    return new Factor(kept, RowNumbers.take(slots, rows), weightsAt(rows), statesAt(rows));
  }

  /** Returns an operand at some rows, or at all if those are null. */
  Vector valuesAt(int operand, int[] rows) {
    return rows == null ? values[operand] : values[operand].take(rows);
  }

  /** Returns the same as a dictionary, so that what is done with a value is done only once. */
  Vector entriesAt(int operand, int[] rows) {
    return rows == null ? values[operand] : new DictionaryVector(values[operand], rows);
  }

  long[] weightsAt(int[] rows) {
    return weights == null || rows == null ? weights : new LongVector(weights).take(rows).values();
  }

  Map<Integer, Batch> statesAt(int[] rows) {
    return rows == null || states.isEmpty()
        ? states
        : ImmutableMap.copyOf(Maps.transformValues(states, each -> each.take(rows)));
  }
}
