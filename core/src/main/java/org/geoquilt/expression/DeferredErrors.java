package org.geoquilt.expression;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.function.RaiseError;
import org.geoquilt.expression.ir.Expr;

/**
 * Errors as values, after Trino's {@code TRY}. A plan that evaluates an expression for more rows
 * than the query asks about keeps each row's error, and raises it only if that row proves to count.
 */
public final class DeferredErrors {
  private DeferredErrors() {}

  /** NULL where the expression fails. */
  public static Expr valueOf(Expr expression) {
    return new Expr.Call(Try.VALUE, List.of(expression), expression.type());
  }

  /** A text, which is NULL where the expression does not fail. */
  public static Expr errorOf(Expr expression) {
    return new Expr.Call(Try.ERROR, List.of(expression), Type.TEXT);
  }

  /** The value; but if there is an error, that is raised. */
  public static Expr unless(Expr error, Expr value) {
    return Expressions.call(
        "case", Expressions.call("is_null", Expressions.call(RaiseError.NAME, error)), value);
  }
}
