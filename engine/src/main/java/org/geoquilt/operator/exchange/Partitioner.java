package org.geoquilt.operator.exchange;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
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
      case Partitioning.Single _ -> rows -> new int[rows.size()];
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
    return rows -> {
      Batch keys = range.keysOf(rows);
      int[] partitions = new int[rows.size()];
      Arrays.setAll(partitions, row -> boundsUpTo(keys, row, bounds, order));
      return partitions;
    };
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
