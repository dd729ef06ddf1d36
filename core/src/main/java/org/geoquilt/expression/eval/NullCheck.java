package org.geoquilt.expression.eval;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;

/** IS NULL and IS NOT NULL. */
public final class NullCheck extends Evaluator {
  private final Evaluator operand;
  private final boolean wanted;

  public NullCheck(Evaluator operand, boolean wanted) {
    this.operand = operand;
    this.wanted = wanted;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector values = operand.evaluate(batch, rows);
    long[] truths = new long[values.size()];
    boolean allPoints = PointColumn.of(values) != null;
    for (int i = 0; i < truths.length; i++) {
      truths[i] = (!allPoints && values.isNull(i)) == wanted ? 1 : 0;
    }
    return new LongVector(truths);
  }
}
