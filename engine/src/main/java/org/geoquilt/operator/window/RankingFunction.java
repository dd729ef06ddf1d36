package org.geoquilt.operator.window;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.AggregateCall;

/** The window functions that depend only on a row's place in its partition. */
final class RankingFunction implements WindowFunction {
  private final AggregateCall call;
  private final SortedPartitions source;
  private final RunCursor partitions;
  private final RunCursor peers;

  /** Follows the partitions' first rows. */
  private final RunCursor firstPeers;

  RankingFunction(AggregateCall call, SortedPartitions source) {
    this.call = call;
    this.source = source;
    this.partitions = source.partitions();
    this.peers = source.peers();
    this.firstPeers = source.peers();
  }

  @Override
  public Vector results(int from, int to) {
    return switch (call.function()) {
      case "row_number" -> longs(from, to, row -> position(row, row) + 1);
      case "rank" -> longs(from, to, row -> position(row, peers.at(row).start()) + 1);
      case "dense_rank" -> longs(from, to, this::denseRank);
      case "percent_rank" ->
          doubles(
              from, to, row -> position(row, peers.at(row).start()) / Math.max(1.0, size() - 1.0));
      case "cume_dist" ->
          doubles(from, to, row -> position(row, peers.at(row).end()) / (double) size());
      default -> buckets(from, to);
    };
  }

  private long denseRank(int row) {
    int start = partitions.at(row).start();
    long carried = start == 0 ? source.before.peerSets() : 0;
    return carried
        + peers.at(row).index()
        - firstPeers.at(Math.max(start, source.firstOwn())).index()
        + 1;
  }

  /** That of another row in a row's partition. */
  private long position(int row, int other) {
    return source.position(partitions.at(row), other);
  }

  private long size() {
    return source.sizeOf(partitions);
  }

  /** Buckets differ in size by at most one row, and the larger come first. */
  private Vector buckets(int from, int to) {
    int[] firstRows = new int[to - from];
    long[] sizes = new long[to - from];
    long[] results = new long[to - from];
    for (int i = 0; i < results.length; i++) {
      results[i] = position(from + i, from + i);
      firstRows[i] = partitions.start();
      sizes[i] = size();
    }
    LongVector counts = (LongVector) source.rows.take(call.arguments().getFirst(), firstRows);
    for (int i = 0; i < results.length; i++) {
      long buckets = counts.isNull(i) ? 1 : WindowFunction.positive(counts.values()[i], call);
      long smaller = sizes[i] / buckets;
      long largerCount = sizes[i] % buckets;
      long inLarger = largerCount * (smaller + 1);
      long row = results[i];
      results[i] =
          1 + (row < inLarger ? row / (smaller + 1) : largerCount + (row - inLarger) / smaller);
    }
    return new LongVector(results, counts.nulls());
  }

  private static Vector longs(int from, int to, IntToLongFunction ofRow) {
    long[] values = new long[to - from];
    Arrays.setAll(values, i -> ofRow.applyAsLong(from + i));
    return new LongVector(values);
  }

  private static Vector doubles(int from, int to, IntToDoubleFunction ofRow) {
    double[] values = new double[to - from];
    Arrays.setAll(values, i -> ofRow.applyAsDouble(from + i));
    return new DoubleVector(values);
  }
}
