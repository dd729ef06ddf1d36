package org.geoquilt.sql.decorrelation;

import java.util.stream.Stream;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.runtime.Checkpoint;

/** Finds the expressions of a logical plan, and their subexpressions. */
public final class ExpressionExtractor {
  private ExpressionExtractor() {}

  /** The parts of an expression, itself included. */
  public static Stream<Expr> parts(Expr expression) {
    return expression instanceof Expr.Call call
        ? Stream.concat(
            Stream.of(call), call.arguments().stream().flatMap(ExpressionExtractor::parts))
        : Stream.of(expression);
  }

  /** The expressions in all the operators of a plan that this package may be given. */
  public static Stream<Expr> expressions(Plan plan) {
    Checkpoint.pass();
    return Stream.concat(
        Determinism.expressions(plan).stream(),
        plan.inputs().stream().flatMap(ExpressionExtractor::expressions));
  }

  /**
   * Whether an expression over a plan can fail, also once the plan's projections are merged into
   * it.
   */
  public static boolean mayFail(Plan plan, Expr expression) {
    return Expressions.mayFail(expression)
        || (expression instanceof Expr.Input input
            && input.index() >= 0
            && mayFail(plan, input.index()))
        || (expression instanceof Expr.Call call
            && call.arguments().stream().anyMatch(argument -> mayFail(plan, argument)));
  }

  private static boolean mayFail(Plan plan, int column) {
    return switch (plan) {
      case Project project -> mayFail(project.input(), project.expressions().get(column));
      case Filter filter -> mayFail(filter.input(), column);
      case Join join ->
          column < PlanBuilder.width(join.left())
              ? mayFail(join.left(), column)
              : mayFail(join.right(), column - PlanBuilder.width(join.left()));
      default -> false;
    };
  }
}
