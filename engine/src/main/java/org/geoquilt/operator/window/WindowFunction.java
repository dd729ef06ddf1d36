package org.geoquilt.operator.window;

import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.WindowCall;

/** One call's results. It must be asked about the rows in order, a batch at a time. */
interface WindowFunction {
  Vector results(int from, int to);

  /** The memory is for what cannot spill, and is given back by the caller. */
  static WindowFunction of(
      int index, SortedPartitions source, MemoryReservation memory, Runnable checkpoint) {
    WindowCall call = source.window.calls().get(index);
    return switch (call.function().function()) {
      case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile" ->
          new RankingFunction(call.function(), source);
      case "lag", "lead", "first_value", "last_value", "nth_value" ->
          new ValueFunction(call, source);
      case "st_clusterdbscan",
          "st_clusterkmeans",
          WindowCall.CLUSTER_IN_CELL,
          WindowCall.CLUSTER_NUMBER ->
          new ClusterFunction(call.function(), source, memory);
      default -> new FrameAggregate(index, source, checkpoint);
    };
  }

  /** The argument, or PostgreSQL's error if it is not above zero. */
  static long positive(long argument, AggregateCall call) {
    if (argument <= 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "argument of " + call.function() + " must be greater than zero");
    }
    return argument;
  }
}
