package org.geoquilt.operator.order;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.error.SqlException;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.WindowCall;

/** One partition's rows, in order, divided into sets of peers: rows that the order cannot part. */
final class WindowPartition {
  private final Batch rows;
  private final List<SortKey> order;
  private final int[] setOfRow;

  /** The first row of each set of peers, and then the number of rows. */
  private final IntArrayList setStarts = new IntArrayList();

  WindowPartition(Batch rows, RowComparator peerOrder, List<SortKey> order) {
    this.rows = rows;
    this.order = order;
    setOfRow = new int[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      if (row == 0 || peerOrder.compare(rows, row - 1, rows, row) != 0) {
        setStarts.add(row);
      }
      setOfRow[row] = setStarts.size() - 1;
    }
    setStarts.add(rows.size());
  }

  Batch rows() {
    return rows;
  }

  int size() {
    return rows.size();
  }

  int setOf(int row) {
    return setOfRow[row];
  }

  int firstPeer(int row) {
    return setStarts.getInt(setOfRow[row]);
  }

  int peersEnd(int row) {
    return setStarts.getInt(setOfRow[row] + 1);
  }

  /** The first row of a row's frame. It never falls from one row to the next. */
  int frameStart(WindowCall call, int row) {
    return bound(call.unit(), row, call.start(), 0);
  }

  /** The row after the frame's last; the frame is empty if this does not exceed its start. */
  int frameEnd(WindowCall call, int row) {
    return bound(call.unit(), row, call.end(), 1);
  }

  /** The first row that is at least {@code offset + beyond} units after a row. */
  private int bound(WindowCall.Unit unit, int row, long offset, int beyond) {
    if (offset == WindowCall.UNBOUNDED_PRECEDING || offset == WindowCall.UNBOUNDED_FOLLOWING) {
      return offset < 0 ? 0 : size();
    }
    long steps = offset + beyond;
    int sets = setStarts.size() - 1;
    return switch (unit) {
      case ROWS -> Math.clamp(LongMath.saturatedAdd(row, steps), 0, size());
      case GROUPS ->
          setStarts.getInt(Math.clamp(LongMath.saturatedAdd(setOf(row), steps), 0, sets));
      case RANGE ->
          offset == 0
              ? bound(WindowCall.Unit.GROUPS, row, 0, beyond)
              : rangeBound(row, steps, beyond);
    };
  }

  private int rangeBound(int row, long steps, int beyond) {
    SortKey key = order.getFirst();
    if (!(rows.column(key.column()) instanceof LongVector values)) {
      throw SqlException.unsupported("RANGE with an offset on this type");
    }
    if (values.isNull(row)) {
      return bound(WindowCall.Unit.GROUPS, row, 0, beyond);
    }
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long distance =
          key.descending()
              ? LongMath.saturatedSubtract(values.values()[row], values.values()[middle])
              : LongMath.saturatedSubtract(values.values()[middle], values.values()[row]);
      if (values.isNull(middle) ? !key.nullsFirst() : distance >= steps) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
