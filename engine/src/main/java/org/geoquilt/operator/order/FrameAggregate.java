package org.geoquilt.operator.order;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.operator.aggregate.Accumulator;
import org.geoquilt.operator.aggregate.AccumulatorInput;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.plan.WindowCall;

/**
 * An aggregate over each row's frame. While the frame only grows, rows are added to one running
 * value; when its start moves, the frame is added up afresh.
 */
final class FrameAggregate {
  private final WindowCall call;
  private final WindowPartition partition;
  private final List<Type> rowTypes;
  private final Runnable checkpoint;
  private final AccumulatorInput feed;
  private Accumulator accumulator;
  private int start;
  private int end;
  private Object value;

  FrameAggregate(
      WindowCall call, WindowPartition partition, List<Type> rowTypes, Runnable checkpoint) {
    this.checkpoint = checkpoint;
    this.call = call;
    this.partition = partition;
    this.rowTypes = rowTypes;
    this.feed = new AccumulatorInput(call.function());
  }

  Object at(int row) {
    int newStart = partition.frameStart(call, row);
    int newEnd = Math.max(newStart, partition.frameEnd(call, row));
    if (accumulator == null || newStart != start) {
      accumulator = Accumulators.of(call.function(), rowTypes, false, checkpoint);
      accumulator.grow(1);
      start = newStart;
      end = newStart;
    } else if (newEnd == end) {
      return value;
    }
    feed.add(partition.rows().slice(end, newEnd), new int[newEnd - end], accumulator);
    end = newEnd;
    value = accumulator.results(0, 1).get(0);
    return value;
  }
}
