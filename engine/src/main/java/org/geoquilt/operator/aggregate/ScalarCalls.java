package org.geoquilt.operator.aggregate;

import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;

/** Applies a scalar function to a group's values, so that no aggregate repeats its rules. */
final class ScalarCalls {
  private ScalarCalls() {}

  static Object call(String function, Expr.Constant... arguments) {
    Expr call = Expressions.call(function, arguments);
    return ExpressionCompiler.compile(call).evaluate(new Batch(1, List.of())).get(0);
  }
}
