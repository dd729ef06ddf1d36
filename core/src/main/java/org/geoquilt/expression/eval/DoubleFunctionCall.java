package org.geoquilt.expression.eval;

import java.util.function.DoubleUnaryOperator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.Vector;

/** A function from one double to another, with nothing boxed. */
public final class DoubleFunctionCall extends Evaluator {
  private final Evaluator argument;
  private final DoubleUnaryOperator function;

  public DoubleFunctionCall(Evaluator argument, DoubleUnaryOperator function) {
    this.argument = argument;
    this.function = function;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    DoubleVector given = (DoubleVector) argument.evaluate(batch, rows).flat();
    double[] results = new double[given.size()];
    for (int i = 0; i < results.length; i++) {
      results[i] = given.isNull(i) ? 0 : function.applyAsDouble(given.values()[i]);
    }
    return new DoubleVector(results, given.nulls());
  }
}
