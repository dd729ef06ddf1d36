package org.geoquilt.plan;

import java.util.List;
import org.geoquilt.data.type.Type;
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
}
