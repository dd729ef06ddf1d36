package org.geoquilt.operator.window;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.WindowCall;

/** The window functions whose result is their first argument at another row. */
final class ValueFunction implements WindowFunction {
  private final AggregateCall call;
  private final PagedRows rows;
  private final RunCursor partitions;
  private final FrameBound start;
  private final FrameBound end;

  ValueFunction(WindowCall call, SortedPartitions source) {
    this.call = call.function();
    this.rows = source.rows;
    this.partitions = source.partitions();
    this.start = FrameBound.start(call, source);
    this.end = FrameBound.end(call, source);
  }

  @Override
  public Vector results(int from, int to) {
    List<Integer> arguments = call.arguments();
    int[] own = RowNumbers.range(from, to);
    LongVector counts = arguments.size() > 1 ? (LongVector) rows.take(arguments.get(1), own) : null;
    int direction = call.function().equals("lag") ? -1 : call.function().equals("lead") ? 1 : 0;
    int[] others = new int[own.length];
    for (int i = 0; i < own.length; i++) {
      if (counts != null && counts.isNull(i)) {
        others[i] = -1;
      } else {
        long count = counts == null ? 1 : counts.values()[i];
        others[i] = direction == 0 ? inFrame(own[i], count) : shifted(own[i], direction * count);
      }
    }
    Vector values = rows.take(arguments.getFirst(), others);
    if (arguments.size() < 3) {
      return values;
    }
    int[] chosen = new int[own.length];
    Arrays.setAll(chosen, i -> others[i] < 0 && !counts.isNull(i) ? own.length + i : i);
    Batch defaults = rows.take(arguments.subList(2, 3), own);
    return Batch.concat(
            List.of(call.type()), List.of(new Batch(own.length, List.of(values)), defaults))
        .column(0)
        .take(chosen);
  }

  private int shifted(int row, long by) {
    partitions.at(row);
    return between(row + by, partitions.start(), partitions.end());
  }

  private int inFrame(int row, long count) {
    int first = start.at(row);
    int after = end.at(row);
    long other =
        call.function().equals("last_value")
            ? after - 1
            : first + WindowFunction.positive(count, call) - 1;
    return between(other, first, after);
  }

  private static int between(long row, int from, int to) {
    return row >= from && row < to ? (int) row : -1;
  }
}
