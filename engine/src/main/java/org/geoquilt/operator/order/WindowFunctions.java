package org.geoquilt.operator.order;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.spatial.algorithm.Dbscan;
import org.geoquilt.plan.WindowCall;
import org.locationtech.jts.geom.Geometry;

/** The value of a window function at each row of a partition. */
final class WindowFunctions {
  private final WindowCall call;
  private final WindowPartition partition;

  private WindowFunctions(WindowCall call, WindowPartition partition) {
    this.call = call;
    this.partition = partition;
  }

  /** A function that must be asked about the rows in order. */
  static IntFunction<Object> of(
      WindowCall call, WindowPartition partition, List<Type> rowTypes, Runnable checkpoint) {
    WindowFunctions functions = new WindowFunctions(call, partition);
    int size = partition.size();
    return switch (call.function().function()) {
      case "row_number" -> row -> row + 1L;
      case "rank" -> row -> partition.firstPeer(row) + 1L;
      case "dense_rank" -> row -> partition.setOf(row) + 1L;
      case "percent_rank" -> row -> size == 1 ? 0.0 : partition.firstPeer(row) / (size - 1.0);
      case "cume_dist" -> row -> partition.peersEnd(row) / (double) size;
      case "st_clusterdbscan" -> functions.clusters();
      case "ntile" -> functions::bucket;
      case "lag" -> row -> functions.shifted(row, -1);
      case "lead" -> row -> functions.shifted(row, 1);
      case "first_value" -> row -> functions.inFrame(row, partition.frameStart(call, row));
      case "last_value" -> row -> functions.inFrame(row, partition.frameEnd(call, row) - 1);
      case "nth_value" -> functions::nth;
      default -> new FrameAggregate(call, partition, rowTypes, checkpoint)::at;
    };
  }

  /** Buckets differ in size by at most one row, and the larger come first. */
  private Object bucket(int row) {
    if (!(argument(0, 0) instanceof Long buckets)) {
      return null;
    }
    long smaller = partition.size() / positive(buckets);
    long largerCount = partition.size() % buckets;
    long inLarger = largerCount * (smaller + 1);
    return 1 + (row < inLarger ? row / (smaller + 1) : largerCount + (row - inLarger) / smaller);
  }

  private IntFunction<Object> clusters() {
    if (!(argument(1, 0) instanceof Double distance && argument(2, 0) instanceof Long least)) {
      return _ -> null;
    }
    int[] cluster =
        Dbscan.of(
            IntStream.range(0, partition.size())
                .mapToObj(row -> (Geometry) argument(0, row))
                .toList(),
            distance,
            least);
    return row -> cluster[row] == Dbscan.NOISE ? null : (Object) (long) cluster[row];
  }

  private Object shifted(int row, int direction) {
    int count = call.function().arguments().size();
    Object offset = count > 1 ? argument(1, row) : Long.valueOf(1);
    if (offset == null) {
      return null;
    }
    long other = row + direction * (Long) offset;
    if (other >= 0 && other < partition.size()) {
      return argument(0, (int) other);
    }
    return count > 2 ? argument(2, row) : null;
  }

  private Object nth(int row) {
    return argument(1, row) instanceof Long n
        ? inFrame(row, partition.frameStart(call, row) + positive(n) - 1)
        : null;
  }

  private Object inFrame(int row, long other) {
    boolean inside =
        other >= partition.frameStart(call, row) && other < partition.frameEnd(call, row);
    return inside ? argument(0, (int) other) : null;
  }

  private long positive(long argument) {
    if (argument <= 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "argument of " + call.function().function() + " must be greater than zero");
    }
    return argument;
  }

  private Object argument(int index, int row) {
    return partition.rows().column(call.function().arguments().get(index)).get(row);
  }
}
