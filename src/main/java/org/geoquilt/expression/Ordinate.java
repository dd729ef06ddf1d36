package org.geoquilt.expression;

import org.geoquilt.data.Batch;
import org.geoquilt.data.LazyVector;
import org.geoquilt.data.Vector;

/** ST_X or ST_Y of a column. Stored points give theirs without becoming geometries. */
final class Ordinate extends Evaluator {
  private final ColumnValue column;
  private final int axis;
  private final Evaluator ofGeometries;

  Ordinate(ColumnValue column, int axis, Evaluator ofGeometries) {
    this.column = column;
    this.axis = axis;
    this.ofGeometries = ofGeometries;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector stored =
        column.evaluate(batch, rows) instanceof LazyVector lazy && lazy.isPoints()
            ? lazy.ordinates(axis)
            : null;
    return stored != null ? stored : ofGeometries.evaluate(batch, rows);
  }
}
