package org.geoquilt.sql.translation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.sql.unnesting.Attached;
import org.geoquilt.sql.unnesting.Plans;

/**
 * What an operator's expressions read. Its plan grows to the right as subqueries, windows and
 * computed arguments are added, and no column ever moves.
 */
final class Row {
  private final List<Expr> inputs;
  private final List<Expr> captured;
  private final List<Expr> pending = new ArrayList<>();
  private Plan plan;
  private final Map<RexNode, Expr> remembered = new HashMap<>();

  /** With the values of Calcite's input references, and of those to the enclosing query. */
  Row(Plan plan, List<Expr> inputs, List<Expr> captured) {
    this.plan = plan;
    this.inputs = inputs;
    this.captured = captured;
  }

  static Row over(Plan input, List<Expr> captured) {
    Plan typed = typed(input);
    return new Row(typed, Plans.columns(typed), captured);
  }

  /** A literal that is a column of a query, and that nothing has given a type, is text. */
  static Plan typed(Plan plan) {
    return plan instanceof Project project
        ? new Project(project.input(), project.expressions().stream().map(Row::typed).toList())
        : plan;
  }

  static Expr typed(Expr value) {
    return value.type() == Type.UNKNOWN ? Functions.coerce(value, Type.TEXT) : value;
  }

  Expr input(int index) {
    return inputs.get(index);
  }

  /** Fixes the value of a call that must be evaluated before the expression around it. */
  void remember(RexNode call, Expr value) {
    remembered.put(call, value);
  }

  /** Null unless it was fixed. */
  Expr remembered(RexNode call) {
    return remembered.isEmpty() ? null : remembered.get(call);
  }

  Expr captured(int index) {
    return captured.get(index);
  }

  /** The position of a column with this value, which is added if there is none. */
  int column(Expr value) {
    if (value instanceof Expr.Input input && input.index() >= 0) {
      return input.index();
    }
    pending.add(typed(value));
    return Plans.width(plan) + pending.size() - 1;
  }

  Plan plan() {
    plan = Plans.append(plan, pending);
    pending.clear();
    return plan;
  }

  /** Moves on to a plan that was built on {@link #plan} and keeps its columns. */
  void advance(Plan extended) {
    plan = extended;
  }

  /** Moves on to the plan with a subquery attached, and returns the subquery's value. */
  Expr advance(Attached subquery) {
    plan = subquery.plan();
    return subquery.columns().getFirst();
  }
}
