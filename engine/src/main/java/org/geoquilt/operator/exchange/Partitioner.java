package org.geoquilt.operator.exchange;

import com.google.common.primitives.Booleans;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.key.HashPartitioning;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.plan.Partitioning;

/** A {@link Partitioning}, ready for one task's rows. */
@FunctionalInterface
interface Partitioner {
  /** The number of each row's partition. */
  int[] partitionsOf(Batch rows);

  static Partitioner of(Partitioning partitioning, int count, List<Type> rowTypes) {
    return switch (partitioning) {
      case Partitioning.Single _, Partitioning.KeysApart _ -> rows -> new int[rows.size()];
      case Partitioning.Hash(List<Expr> keys) -> byHash(keys, count);
      case Partitioning.Range range -> byRange(range, rowTypes);
    };
  }

  private static Partitioner byHash(List<Expr> keys, int count) {
    // Level -1, because the operators that read a partition divide it again from level 0.
    HashPartitioning hash = new HashPartitioning(keys.stream().map(Expr::type).toList(), count, -1);
    Projection projection = new Projection(keys);
    return rows -> hash.partitions(projection.apply(rows));
  }

  private static Partitioner byRange(Partitioning.Range range, List<Type> rowTypes) {
    RowComparator order = new RowComparator(range.orderOfKeys(), range.keyTypes(rowTypes));
    Batch bounds = range.bounds().flat();
    long[] leadingBounds = ascendingNumbers(range, bounds);
    return rows -> {
      Batch keys = range.keysOf(rows);
      int[] partitions = new int[rows.size()];
      long[] leading = leadingBounds == null ? null : ascendingNumbers(range, keys);
      for (int row = 0; row < partitions.length; row++) {
        int below = leading == null ? 0 : countBelow(leadingBounds, leading[row]);
        boolean isDecided =
            leading != null
                && (below == leadingBounds.length || leadingBounds[below] != leading[row]);
        partitions[row] = isDecided ? below : boundsUpTo(keys, row, bounds, order);
      }
      return partitions;
    };
  }

  /**
   * Returns the first key if it is an ascending number that is never NULL, as row ids are;
   * otherwise null.
   */
  private static long[] ascendingNumbers(Partitioning.Range range, Batch keys) {
    return keys.size() > 0
            && !range.keys().isEmpty()
            && !range.keys().getFirst().descending()
            && keys.column(0) instanceof LongVector(long[] values, boolean[] nulls)
            && (nulls == null || !Booleans.contains(nulls, true))
        ? values
        : null;
  }

  /** A binary search whose choices can be conditional moves, since the values are random. */
  private static int countBelow(long[] sorted, long value) {
    int base = 0;
    for (int left = sorted.length; left > 1; ) {
      int half = left >>> 1;
      base += sorted[base + half - 1] < value ? half : 0;
      left -= half;
    }
    return sorted[base] < value ? base + 1 : base;
  }

  /** A binary search for how many bounds are not after the row. */
  private static int boundsUpTo(Batch keys, int row, Batch bounds, RowComparator order) {
    int low = 0;
    int high = bounds.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (order.compare(bounds, middle, keys, row) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
