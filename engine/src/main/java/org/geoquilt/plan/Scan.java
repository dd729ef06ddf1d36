package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * Each row of a stored table that passes the filter, once, in the task that holds its home key.
 * Columns are positions in the table, or {@link #ROW_ID}. The filter reads the scan's output.
 */
public record Scan(long table, String name, List<Integer> columns, List<Type> types, Expr filter)
    implements Plan {
  /** The hidden bigint column that identifies a row for as long as it exists. */
  public static final int ROW_ID = -1;

  /** The name of a scan whose reader must learn nothing of the table but the rows that pass. */
  public static final String CONCEALED = "\0concealed";

  @Override
  public List<Plan> inputs() {
    return List.of();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }
}
