package org.geoquilt.sql.decorrelation;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanLimits;

/**
 * Correlation variables: the values that a subquery may read from the query around it, as
 * expressions over that query's row. Inside the subquery, value i is the column with index {@code
 * -1 - i}.
 *
 * @param repeatable whether the limits in that query take the same rows whenever it runs
 */
public record Correlation(List<Expr> values, boolean repeatable) {
  /** With other values of the same query. */
  Correlation with(List<Expr> others) {
    return new Correlation(others, repeatable);
  }

  /** How the subquery refers to each value. */
  public List<Expr> references() {
    return IntStream.range(0, values.size())
        .<Expr>mapToObj(i -> new Expr.Input(-1 - i, values.get(i).type()))
        .toList();
  }

  /**
   * For a subquery whose value is wanted only where a condition holds. It is joined to all rows, so
   * if it can fail, the others give it only NULLs.
   */
  public Correlation guardedBy(Expr guard, Plan subquery) {
    if (guard.equals(Expr.TRUE)
        || ExpressionExtractor.expressions(subquery)
            .flatMap(each -> each.conjuncts().stream())
            .noneMatch(term -> Expressions.mayFail(term) && !relatesShapes(term))) {
      return this;
    }
    return with(values.stream().map(value -> Expressions.call("case", guard, value)).toList());
  }

  /** Such a condition is searched by, which takes its shapes as they are stored. */
  private static boolean relatesShapes(Expr term) {
    return term instanceof Expr.Call call
        && call.type() == Type.BOOLEAN
        && ExpressionExtractor.parts(call)
            .skip(1)
            .noneMatch(part -> Expressions.mayFail(part) && !isCastOfShape(part))
        && call.arguments().stream().filter(each -> each.type().isSpatial()).count() == 2;
  }

  /** An expression of the subquery over the enclosing row, given the subquery's columns there. */
  Expr lift(Expr expression, List<Expr> columns) {
    return PlanLimits.checked(
        expression.substitute(
            input ->
                input.index() < 0 ? values.get(-1 - input.index()) : columns.get(input.index())));
  }

  List<Expr> lift(List<Expr> expressions, List<Expr> columns) {
    return expressions.stream().map(expression -> lift(expression, columns)).toList();
  }

  /** The positions of the captured values that a plan reads. */
  static List<Integer> readBy(Plan plan) {
    return ExpressionExtractor.expressions(plan)
        .flatMap(Correlation::indexes)
        .filter(index -> index < 0)
        .map(index -> -1 - index)
        .distinct()
        .toList();
  }

  static boolean isCorrelated(Plan plan) {
    return ExpressionExtractor.expressions(plan).anyMatch(Correlation::readsOuter);
  }

  public static boolean readsOuter(Expr expression) {
    return indexes(expression).anyMatch(index -> index < 0);
  }

  static boolean readsOnlyOuter(Expr expression) {
    return readsOuter(expression) && indexes(expression).allMatch(index -> index < 0);
  }

  static Stream<Integer> indexes(Expr expression) {
    return ExpressionExtractor.parts(expression)
        .filter(Expr.Input.class::isInstance)
        .map(input -> ((Expr.Input) input).index());
  }

  private static boolean isCastOfShape(Expr part) {
    return part instanceof Expr.Call call
        && call.function().equals("cast")
        && call.arguments().getFirst().type().isSpatial();
  }
}
