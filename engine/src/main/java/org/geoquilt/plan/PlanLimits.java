package org.geoquilt.plan;

import java.util.List;
import java.util.function.Function;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;

/**
 * Bounds on the size of trees. Some rewrites use a part twice, as BETWEEN does, so by nesting them
 * a short statement could fill any heap.
 */
public final class PlanLimits {
  private static final int MAX_EXPRESSION_NODES = 500_000;
  private static final int MAX_OPERATORS = 5_000;

  /** Merged projections add their levels up, and every node's stack must bear the sum. */
  private static final int MAX_EXPRESSION_LEVELS = 2_000;

  private PlanLimits() {}

  public static Expr checked(Expr expression) {
    spend(expression, PlanLimits::arguments, MAX_EXPRESSION_NODES, MAX_EXPRESSION_LEVELS);
    return expression;
  }

  public static Plan checked(Plan plan) {
    spend(plan, Plan::inputs, MAX_OPERATORS, MAX_OPERATORS);
    return plan;
  }

  private static List<Expr> arguments(Expr expression) {
    return expression instanceof Expr.Call call ? call.arguments() : List.of();
  }

  /** Returns what is left of the allowance. */
  private static <T> int spend(T node, Function<T, List<T>> children, int allowance, int levels) {
    if (allowance == 0 || levels == 0) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "the query expands to too large a plan");
    }
    int left = allowance - 1;
    for (T child : children.apply(node)) {
      left = spend(child, children, left, levels - 1);
    }
    return left;
  }
}
