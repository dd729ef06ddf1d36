package org.geoquilt.operator.window;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.function.spatial.algorithm.Dbscan;
import org.geoquilt.expression.function.spatial.algorithm.DisjointSets;
import org.geoquilt.expression.function.spatial.algorithm.KMeans;
import org.geoquilt.expression.function.spatial.algorithm.PointDbscan;
import org.geoquilt.operator.key.ColumnCoder;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.WindowCall;
import org.locationtech.jts.geom.Geometry;

/**
 * ST_ClusterKMeans, and ST_ClusterDBSCAN with the two steps into which the optimiser divides it.
 * Each needs its arguments for a whole partition in memory.
 */
final class ClusterFunction implements WindowFunction {
  /** The arguments twice, the results, and the arrays that the algorithms keep. */
  private static final int BYTES_PER_ROW = 120;

  private final AggregateCall call;
  private final PagedRows rows;
  private final RunCursor partitions;
  private final RunCursor peers;
  private final boolean breaksTies;
  private final MemoryReservation memory;

  /** The current partition's, with -1 for NULL. */
  private long[] results;

  private long bytes;

  ClusterFunction(AggregateCall call, SortedPartitions source, MemoryReservation memory) {
    this.call = call;
    this.rows = source.rows;
    this.partitions = source.partitions();
    this.peers = source.peers();
    this.breaksTies = !source.window.tieBreaks().isEmpty();
    this.memory = memory;
  }

  @Override
  public Vector results(int from, int to) {
    long[] values = new long[to - from];
    boolean[] nulls = new boolean[to - from];
    // As in PostGIS, a shape in no cluster gets -1 from k-means, and NULL from DBSCAN.
    long leastValue = call.function().equals("st_clusterkmeans") ? KMeans.NONE : 0;
    for (int row = from; row < to; row++) {
      if (partitions.at(row).start() == row) {
        results = compute(RowNumbers.range(row, partitions.end()));
      }
      values[row - from] = results[row - partitions.start()];
      nulls[row - from] = values[row - from] < leastValue;
    }
    return new LongVector(values, nulls);
  }

  private long[] compute(int[] members) {
    hold((long) BYTES_PER_ROW * members.length);
    return switch (call.function()) {
      case WindowCall.CLUSTER_IN_CELL -> labels(members);
      case WindowCall.CLUSTER_NUMBER -> numbers(rows.take(call.arguments(), members));
      case "st_clusterkmeans" -> means(members);
      default -> clusters(members);
    };
  }

  private void hold(long total) {
    memory.add(total - bytes);
    bytes = total;
  }

  private long[] clusters(int[] members) {
    Batch first = rows.take(call.arguments(), Arrays.copyOf(members, 1));
    if (!(first.column(1).get(0) instanceof Double distance
        && first.column(2).get(0) instanceof Long least)) {
      return allNull(members);
    }
    return Arrays.stream(Dbscan.of(shapes(members), ranks(members), distance, least))
        .asLongStream()
        .toArray();
  }

  private long[] means(int[] members) {
    Batch first = rows.take(call.arguments(), Arrays.copyOf(members, 1));
    return first.column(1).get(0) instanceof Long count && count > 0
        ? Arrays.stream(KMeans.of(shapes(members), count)).asLongStream().toArray()
        : allNull(members);
  }

  private static long[] allNull(int[] members) {
    long[] none = new long[members.length];
    Arrays.fill(none, Long.MIN_VALUE);
    return none;
  }

  private List<Geometry> shapes(int[] members) {
    List<Geometry> shapes = new ArrayList<>();
    for (int from = 0; from < members.length; from += Batch.TARGET_ROWS) {
      int[] some =
          Arrays.copyOfRange(members, from, Math.min(members.length, from + Batch.TARGET_ROWS));
      Batch read = rows.take(call.arguments().subList(0, 1), some);
      hold(bytes + HeapSize.of(read));
      IntStream.range(0, some.length).forEach(i -> shapes.add((Geometry) read.column(0).get(i)));
    }
    return shapes;
  }

  private long[] labels(int[] members) {
    Batch first = rows.take(call.arguments(), Arrays.copyOf(members, 1));
    PointDbscan clusters =
        new PointDbscan(
            ordinates(0, members),
            ordinates(1, members),
            ranks(members),
            (Double) first.column(2).get(0),
            (Long) first.column(3).get(0));
    long cell = first.column(4).get(0) instanceof Long number ? number : 0;
    long[] labels = new long[members.length];
    Arrays.setAll(
        labels,
        row ->
            clusters.clusterOf(row) == Dbscan.NOISE
                ? -1
                : (cell << 31 | clusters.clusterOf(row)) * WindowCall.ROLES
                    + clusters.roleOf(row).ordinal());
    return labels;
  }

  /** Rows that come in no promised order share a rank. */
  private int[] ranks(int[] members) {
    return breaksTies
        ? members
        : Arrays.stream(members).map(row -> peers.at(row).index()).toArray();
  }

  private double[] ordinates(int axis, int[] members) {
    DoubleVector read = (DoubleVector) rows.take(call.arguments().get(axis), members);
    double[] values = new double[members.length];
    Arrays.setAll(values, row -> read.isNull(row) ? Double.NaN : read.values()[row]);
    return values;
  }

  /** Connected components, by union-find. */
  private static long[] numbers(Batch links) {
    ColumnCoder labels = new ColumnCoder(Type.BIGINT);
    int[] ones = labels.encode(links.column(0));
    int[] others = labels.encode(links.column(1));
    DisjointSets sets = new DisjointSets(labels.size());
    for (int link = 0; link < ones.length; link++) {
      sets.union(ones[link], others[link]);
    }
    // The labels were coded in the order of the rows, so the least of a set came first.
    int[] numberOfLabel = sets.numbers(_ -> true);
    return Arrays.stream(ones).mapToLong(label -> numberOfLabel[label]).toArray();
  }
}
