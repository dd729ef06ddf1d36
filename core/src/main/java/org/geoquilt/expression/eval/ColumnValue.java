package org.geoquilt.expression.eval;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;

/** A column of the input. Stored values stay unread. */
public final class ColumnValue extends Evaluator {
  private final int index;

  public ColumnValue(int index) {
    this.index = index;
  }

  int index() {
    return index;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector column = batch.column(index);
    return rows == null || rows.length == batch.size() ? column : column.take(rows);
  }
}
