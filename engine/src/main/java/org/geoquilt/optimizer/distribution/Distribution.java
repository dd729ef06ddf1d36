package org.geoquilt.optimizer.distribution;

import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * How the rows of a plan are spread over the cluster: a physical property, as in Volcano. Each row
 * is in exactly one place. Rows that are everywhere are a {@code Broadcast}, and never stream.
 */
sealed interface Distribution {

  /** Whether rows that are equal in these columns are sure to be in one place. */
  default boolean colocates(List<Integer> columns) {
    return false;
  }

  /**
   * The same spread, in the columns of a step that moves no row.
   *
   * @param position gives where the step puts a column of its input, or -1 if it drops it
   */
  default Distribution renumber(IntUnaryOperator position) {
    return this;
  }

  /** All at the gateway. */
  record Single() implements Distribution {
    @Override
    public boolean colocates(List<Integer> columns) {
      return true;
    }
  }

  /**
   * By tile: each is in the task that has the home key of the stored row that it came from.
   *
   * @param rowId the column with that row's id, or -1. A group that is keyed by it is complete
   */
  record Tiled(int rowId) implements Distribution {
    Tiled() {
      this(-1);
    }

    @Override
    public boolean colocates(List<Integer> columns) {
      return columns.contains(rowId);
    }

    @Override
    public Distribution renumber(IntUnaryOperator position) {
      return rowId < 0 ? this : new Tiled(position.applyAsInt(rowId));
    }
  }

  /** Near their neighbours, in tiles or in other ranges of the curve, unless they are few. */
  record ByPlace() implements Distribution {}

  /** Rows that are equal in these columns are together, on a worker or at the gateway. */
  record Hashed(List<Integer> keys) implements Distribution {
    @Override
    public boolean colocates(List<Integer> columns) {
      return columns.containsAll(keys);
    }

    @Override
    public Distribution renumber(IntUnaryOperator position) {
      List<Integer> moved = keys.stream().map(position::applyAsInt).toList();
      return moved.contains(-1) ? new Scattered() : new Hashed(moved);
    }
  }

  /** Anywhere, as after a step whose exchange is chosen while the query runs. */
  record Scattered() implements Distribution {}
}
