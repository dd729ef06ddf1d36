package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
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
    boolean aIsNull = a.isNull(rowOfA);
    boolean bIsNull = b.isNull(rowOfB);
    if (aIsNull || bIsNull) {
      return key.nullsFirst()
          ? Boolean.compare(bIsNull, aIsNull)
          : Boolean.compare(aIsNull, bIsNull);
    }
    int order;
    if (a instanceof LongVector longs) {
      order = Long.compare(longs.values()[rowOfA], ((LongVector) b).values()[rowOfB]);
    } else if (a instanceof DoubleVector doubles) {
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
        if (compare(key, column, row - 1, column, row) != 0) {
          changes.set(row);
        }
      }
    }
    return changes;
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
    Batch comparable = withFlatKeys(rows);
    IntArrayList earlier = new IntArrayList();
    for (int row = 0; row < rows.size(); row++) {
      if (compare(comparable, row, bound, rowOfBound) < 0) {
        earlier.add(row);
      }
    }
    return earlier.toIntArray();
  }
}
