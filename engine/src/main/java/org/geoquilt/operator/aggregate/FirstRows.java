package org.geoquilt.operator.aggregate;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.plan.SortKey;

/** For each group, the first of its rows in some order, in flat columns. Until then, all NULL. */
final class FirstRows {
  private final List<Type> types;
  private final RowComparator order;
  private Batch rows;
  private long objectBytes;

  /** No row may be NULL in its first column. Of equal rows, the first to be offered stays. */
  FirstRows(List<Type> types, List<SortKey> keys) {
    this.types = types;
    order = new RowComparator(keys, types);
    rows = Batch.ofRows(types, List.of());
  }

  void grow(int capacity) {
    int more = capacity - rows.size();
    Batch empty =
        new Batch(more, types.stream().map(type -> Vector.constant(type, null, more)).toList());
    rows = Batch.concat(types, List.of(rows, empty));
  }

  /** The batch must be flat. */
  void offer(int[] groups, Batch offered) {
    // Loops over one column at a time wait for many cache misses at once.
    Batch held = rows.take(groups);
    for (int row = 0; row < groups.length; row++) {
      if (precedes(offered, row, held, row) && precedes(offered, row, rows, groups[row])) {
        for (int column = 0; column < types.size(); column++) {
          copy(offered.column(column), row, rows.column(column), groups[row]);
        }
      }
    }
  }

  private boolean precedes(Batch offered, int row, Batch held, int heldRow) {
    return held.column(0).isNull(heldRow) || order.compare(offered, row, held, heldRow) < 0;
  }

  private void copy(Vector from, int row, Vector to, int group) {
    if (to instanceof LongVector(long[] values, boolean[] nulls)) {
      values[group] = ((LongVector) from).values()[row];
      nulls[group] = from.isNull(row);
    } else if (to instanceof DoubleVector(double[] values, boolean[] nulls)) {
      values[group] = ((DoubleVector) from).values()[row];
      nulls[group] = from.isNull(row);
    } else {
      objectBytes += HeapSize.ofValue(from.get(row)) - HeapSize.ofValue(to.get(group));
      ((ObjectVector) to).values()[group] = from.get(row);
    }
  }

  /** By group, and for reading only. */
  Batch rows() {
    return rows;
  }

  long bytes() {
    return objectBytes + (Long.BYTES + 1L) * types.size() * rows.size();
  }
}
