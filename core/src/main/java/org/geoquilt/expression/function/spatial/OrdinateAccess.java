package org.geoquilt.expression.function.spatial;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.ColumnValue;
import org.geoquilt.expression.eval.Evaluator;

/** ST_X or ST_Y of a column. Stored points give theirs without becoming geometries. */
final class OrdinateAccess extends Evaluator {
  private final ColumnValue column;
  private final int axis;
  private final Evaluator ofGeometries;

  OrdinateAccess(ColumnValue column, int axis, Evaluator ofGeometries) {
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
