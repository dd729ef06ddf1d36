package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.SortKey;

/** Compares rows of flat batches by some keys. */
public final class RowComparator {
  private final SortKey[] keys;
  private final List<Type> types;

  public RowComparator(List<SortKey> keys, List<Type> types) {
    this.keys = keys.toArray(SortKey[]::new);
    this.types = types;
  }

  public int compare(Batch a, int rowOfA, Batch b, int rowOfB) {
    for (SortKey key : keys) {
      int order = compare(key, a.column(key.column()), rowOfA, b.column(key.column()), rowOfB);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private int compare(SortKey key, Vector a, int rowOfA, Vector b, int rowOfB) {
    if (a instanceof LongVector left
        && b instanceof LongVector right
        && !left.isNull(rowOfA)
        && !right.isNull(rowOfB)) {
      // The commonest case makes no virtual call.
      int order = Long.compare(left.values()[rowOfA], right.values()[rowOfB]);
      return key.descending() ? -order : order;
    }
    boolean aIsNull = a.isNull(rowOfA);
    boolean bIsNull = b.isNull(rowOfB);
    if (aIsNull || bIsNull) {
      return key.nullsFirst()
          ? Boolean.compare(bIsNull, aIsNull)
          : Boolean.compare(aIsNull, bIsNull);
    }
    int order;
    if (a instanceof DoubleVector doubles) {
      order =
          ValueOrder.compareDoubles(doubles.values()[rowOfA], ((DoubleVector) b).values()[rowOfB]);
    } else {
      order =
          Integer.signum(ValueOrder.compare(types.get(key.column()), a.get(rowOfA), b.get(rowOfB)));
    }
    return key.descending() ? -order : order;
  }

  /** The numbers of the rows, in order. Ties keep theirs. */
  public int[] sort(Batch rows, Runnable checkpoint) {
    return RadixSort.sort(List.of(keys), types, rows, checkpoint);
  }

  /**
   * The rows of a flat batch that differ from the one before. Only the first batch follows null.
   */
  public BitSet changes(Batch previous, Batch rows) {
    BitSet changes = new BitSet(rows.size());
    changes.set(0, previous == null || compare(previous, previous.size() - 1, rows, 0) != 0);
    for (SortKey key : keys) {
      Vector column = rows.column(key.column());
      for (int row = 1; row < rows.size(); row++) {
        if (!repeats(column, row) && compare(key, column, row - 1, column, row) != 0) {
          changes.set(row);
        }
      }
    }
    return changes;
  }

  /** Whether a row plainly has the value of the one before. Equal rows may still give false. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean repeats(Vector flat, int row) {
    if (flat instanceof LongVector longs) {
      return longs.values()[row] == longs.values()[row - 1]
          && longs.isNull(row) == longs.isNull(row - 1);
    }
    return flat instanceof ObjectVector objects
        && objects.values()[row] == objects.values()[row - 1];
  }

  /** The same rows, fit to be compared. Their other columns stay unread. */
  public Batch withFlatKeys(Batch rows) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (SortKey key : keys) {
      columns.set(key.column(), columns.get(key.column()).flat());
    }
    return new Batch(rows.size(), columns);
  }

  /** The rows, of a batch that need not be flat, that come strictly before a given one. */
  public int[] before(Batch rows, Batch bound, int rowOfBound) {
    int[] candidates = notAfterByFirstKey(rows, bound, rowOfBound);
    if (candidates.length == 0) {
      return candidates;
    }
    Batch comparable =
        withFlatKeys(candidates.length == rows.size() ? rows : rows.take(candidates));
    IntArrayList earlier = new IntArrayList();
    for (int row = 0; row < candidates.length; row++) {
      if (compare(comparable, row, bound, rowOfBound) < 0) {
        earlier.add(candidates[row]);
      }
    }
    return earlier.toIntArray();
  }

  /** Rules most rows out by a loop over primitives, so that their other keys are never read. */
  private int[] notAfterByFirstKey(Batch rows, Batch bound, int rowOfBound) {
    if (keys.length == 0
        || !(bound.column(keys[0].column()).get(rowOfBound) instanceof Number limit)) {
      return RowNumbers.range(0, rows.size());
    }
    Vector column = rows.column(keys[0].column());
    if (limit instanceof BigDecimal exact) {
      DecimalVector numbers = DecimalVector.of(column);
      return numbers == null
          ? RowNumbers.range(0, rows.size())
          : notAfter(numbers.unscaled(), exact.scaleByPowerOfTen(numbers.scale()).doubleValue());
    }
    return notAfter(column.flat(), limit.doubleValue());
  }

  /** Rounding to a double can make two values equal, but never reverses their order. */
  private int[] notAfter(Vector flat, double limit) {
    double sign = keys[0].descending() ? -1 : 1;
    IntArrayList kept = new IntArrayList();
    for (int row = 0; row < flat.size(); row++) {
      double value =
          flat instanceof LongVector longs
              ? (double) longs.values()[row]
              : ((DoubleVector) flat).values()[row];
      if (!(sign * value > sign * limit) || flat.isNull(row)) {
        kept.add(row);
      }
    }
    return kept.toIntArray();
  }
}
