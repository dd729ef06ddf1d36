package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;

/**
 * How an exchange divides rows among its partitions. A row's partition depends on its values alone,
 * so it is the same on whichever replica, and however often, the row is made.
 */
public sealed interface Partitioning {
  /** Rows with equal keys share a partition. NULLs are equal. */
  record Hash(List<Expr> keys) implements Partitioning {
    public static Hash of(List<Integer> columns, List<Type> types) {
      return new Hash(
          columns.stream().<Expr>map(column -> new Expr.Input(column, types.get(column))).toList());
    }
  }

  /**
   * Each partition's rows come before those of the next. Peers share a partition.
   *
   * @param bounds the keys' values with which each partition but the first begins; a plan has none,
   *     since they are drawn from the rows while it runs
   */
  record Range(List<SortKey> keys, Batch bounds) implements Partitioning {
    public Range(List<SortKey> keys) {
      this(keys, new Batch(0, List.of()));
    }

    /** The keys' values, in flat vectors. */
    public Batch keysOf(Batch rows) {
      return rows.select(keys.stream().map(SortKey::column).toList()).flat();
    }

    /** The order, over what {@link #keysOf} gives. */
    public List<SortKey> orderOfKeys() {
      return IntStream.range(0, keys.size()).mapToObj(key -> keys.get(key).on(key)).toList();
    }

    public List<Type> keyTypes(List<Type> rowTypes) {
      return keys.stream().map(key -> rowTypes.get(key.column())).toList();
    }
  }

  /**
   * All rows are in one partition, and their keys are sampled for a range partitioning. The file
   * also has the keys by themselves, in the same order, for a {@link Rank}.
   */
  record KeysApart(Range range, Optional<String> shunned) implements Partitioning {}

  /** All rows are in one partition. */
  record Single() implements Partitioning {}
}
