package org.geoquilt.operator.window;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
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

  /**
   * The first row of the partition that ntile is in; its buckets, once known; and the rows before
   * that.
   */
  private int bucketedPartition = -1;

  private long buckets;
  private long rowsWithoutBucket;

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

  /**
   * Buckets differ in size by at most one row, and the larger come first. As in PostgreSQL, they
   * begin at the partition's first row that says how many there are.
   */
  private Vector buckets(int from, int to) {
    LongVector counts =
        (LongVector) source.rows.take(call.arguments().getFirst(), RowNumbers.range(from, to));
    long[] results = new long[to - from];
    boolean[] nulls = new boolean[to - from];
    for (int i = 0; i < results.length; i++) {
      long position = position(from + i, from + i);
      if (partitions.start() != bucketedPartition) {
        bucketedPartition = partitions.start();
        buckets = 0;
        rowsWithoutBucket = 0;
      }
      if (buckets == 0 && counts.isNull(i)) {
        nulls[i] = true;
        rowsWithoutBucket++;
      } else {
        buckets = buckets == 0 ? WindowFunction.positive(counts.values()[i], call) : buckets;
        results[i] = bucketOf(position - rowsWithoutBucket);
      }
    }
    return new LongVector(results, nulls);
  }

  private long bucketOf(long row) {
    long smaller = size() / buckets;
    long largerCount = size() % buckets;
    long inLarger = largerCount * (smaller + 1);
    return 1 + (row < inLarger ? row / (smaller + 1) : largerCount + (row - inLarger) / smaller);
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
