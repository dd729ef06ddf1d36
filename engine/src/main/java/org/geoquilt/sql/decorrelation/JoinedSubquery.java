package org.geoquilt.sql.decorrelation;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * A subquery joined to the query around it.
 *
 * @param plan its first columns are those of the enclosing query
 * @param columns the subquery's, over that plan
 * @param marker NULL where an outer join found no row of the subquery, and then so are the columns;
 *     TRUE if there is no such row
 */
public record JoinedSubquery(Plan plan, List<Expr> columns, Expr marker) {
  /** A join whose right side starts at a column and, if it is an outer join, is marked. */
  static JoinedSubquery ofJoin(JoinKind kind, Plan join, int rightStart) {
    List<Expr> all = PlanBuilder.columns(join);
    return new JoinedSubquery(
        join,
        all.subList(rightStart, all.size()),
        kind == JoinKind.LEFT ? all.getLast() : Expr.TRUE);
  }

  /** The enclosing query's first columns, then the subquery's, and no others. */
  public Plan beside(int outerWidth) {
    return PlanBuilder.project(
        plan, PlanBuilder.concat(PlanBuilder.columns(plan).subList(0, outerWidth), columns));
  }

  /** With other columns, computed from these and from captured values. */
  JoinedSubquery project(List<Expr> expressions, Correlation correlation) {
    List<Expr> projected =
        expressions.stream()
            .map(
                expression ->
                    expression instanceof Expr.Input input && input.index() >= 0
                        ? columns.get(input.index())
                        : onlyIf(isPresent(), correlation.lift(expression, columns)))
            .toList();
    return computing(projected);
  }

  /** Its columns are inlined wherever they are read, so one that cannot be is added to the plan. */
  private JoinedSubquery computing(List<Expr> values) {
    List<Expr> added = new ArrayList<>();
    List<Expr> movable = new ArrayList<>();
    for (Expr value : values) {
      if (Determinism.canMove(value)) {
        movable.add(value);
      } else {
        movable.add(new Expr.Input(PlanBuilder.width(plan) + added.size(), value.type()));
        added.add(value);
      }
    }
    return new JoinedSubquery(PlanBuilder.append(plan, added), movable, marker);
  }

  /** As if the rows that fail a condition had found no match. */
  JoinedSubquery maskedUnless(Expr test) {
    JoinedSubquery tested = computing(List.of(test));
    Expr condition = tested.columns.getFirst();
    return new JoinedSubquery(
        tested.plan,
        columns.stream().map(column -> onlyIf(condition, column)).toList(),
        onlyIf(condition, marker));
  }

  Expr isPresent() {
    return marker.equals(Expr.TRUE) ? Expr.TRUE : Expressions.call("is_not_null", marker);
  }

  private static Expr onlyIf(Expr condition, Expr value) {
    return condition.equals(Expr.TRUE) ? value : Expressions.call("case", condition, value);
  }
}
