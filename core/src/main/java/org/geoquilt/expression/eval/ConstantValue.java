package org.geoquilt.expression.eval;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/** The same value for every row. */
public final class ConstantValue extends Evaluator {
  private final Vector single;
  private Vector repeated;

  public ConstantValue(Expr.Constant constant) {
    single = Vector.of(constant.type(), new Object[] {constant.value()});
    repeated = single;
  }

  public Object value() {
    return single.get(0);
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    return new DictionaryVector(single, new int[count(batch, rows)]);
  }

  @Override
  public Vector operand(Batch batch, int[] rows) {
    if (repeated.size() < count(batch, rows)) {
      repeated = evaluate(batch, rows).flat();
    }
    return repeated;
  }
}
