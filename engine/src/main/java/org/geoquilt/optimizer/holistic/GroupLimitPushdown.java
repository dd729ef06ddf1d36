package org.geoquilt.optimizer.holistic;

import java.util.List;
import java.util.Map;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.GroupLimit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;

/**
 * Window limit pushdown: where only the first rows of each partition are wanted, as with a filter
 * on {@code row_number()}, DISTINCT ON or a LIMIT in a LATERAL subquery, puts a {@link GroupLimit}
 * below the window.
 */
final class GroupLimitPushdown {
  /** With more, a group's rows are hardly fewer than those that a task has of it. */
  private static final int MOST_ROWS = 1 << 17;

  private static final Map<String, GroupLimit.Ranking> RANKINGS =
      Map.of(
          "row_number", GroupLimit.Ranking.ROW_NUMBER,
          "rank", GroupLimit.Ranking.RANK,
          "dense_rank", GroupLimit.Ranking.DENSE_RANK);

  private GroupLimitPushdown() {}

  static Plan rewrite(Filter filter) {
    return filter.mapInputs(input -> limited(input, filter.condition()));
  }

  private static Plan limited(Plan plan, Expr condition) {
    if (plan instanceof Project(Plan input, List<Expr> columns) && Determinism.canMerge(plan)) {
      return new Project(limited(input, PlanBuilder.through(columns, condition)), columns);
    }
    // Any other function might see the rows that come later.
    if (!(plan instanceof Window window)
        || !window.calls().stream()
            .allMatch(call -> RANKINGS.containsKey(call.function().function()))) {
      return plan;
    }
    int width = PlanBuilder.width(window.input());
    for (int call = 0; call < window.calls().size(); call++) {
      int column = width + call;
      long most =
          condition.conjuncts().stream()
              .mapToLong(term -> upperBound(term, column))
              .min()
              .orElse(Long.MAX_VALUE);
      if (most >= 1 && most <= MOST_ROWS) {
        GroupLimit.Ranking ranking = RANKINGS.get(window.calls().get(call).function().function());
        List<SortKey> order =
            ranking == GroupLimit.Ranking.ROW_NUMBER
                ? PlanBuilder.concat(window.order(), window.tieBreaks())
                : window.order();
        return window.mapInputs(
            rows -> new GroupLimit(rows, window.partition(), order, ranking, (int) most));
      }
    }
    return plan;
  }

  /** A value that the column does not exceed where the condition holds. */
  private static long upperBound(Expr condition, int column) {
    if (!(condition instanceof Expr.Call(String operator, List<Expr> operands, _))
        || operands.isEmpty()) {
      return Long.MAX_VALUE;
    }
    boolean onLeft = isColumn(operands.getFirst(), column);
    List<Expr> others = onLeft ? operands.subList(1, operands.size()) : operands.subList(0, 1);
    boolean bounds =
        switch (operator) {
          case "=" -> onLeft || isColumn(operands.getLast(), column);
          case "<", "<=", "in" -> onLeft;
          case ">", ">=" -> isColumn(operands.getLast(), column);
          default -> false;
        };
    return !bounds
        ? Long.MAX_VALUE
        : others.stream()
            .mapToLong(
                other -> other instanceof Expr.Constant(Long value, _) ? value : Long.MAX_VALUE)
            .max()
            .orElse(Long.MAX_VALUE);
  }

  private static boolean isColumn(Expr expression, int column) {
    return expression instanceof Expr.Input input && input.index() == column;
  }
}
