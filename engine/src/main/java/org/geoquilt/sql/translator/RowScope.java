package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.decorrelation.Correlation;
import org.geoquilt.sql.decorrelation.JoinedSubquery;

/**
 * What an operator's expressions read. Its plan grows to the right as subqueries, windows and
 * computed arguments are added, and no column ever moves.
 */
final class RowScope {
  private final List<Expr> inputs;
  private final List<Expr> captured;
  private final List<Expr> pending = new ArrayList<>();
  private Plan plan;

  /** The logical order of the input, if that was asked for, and of the plan as it now is. */
  private final List<SortKey> inputOrder;

  private List<SortKey> order;

  private final Map<RexNode, Expr> remembered = new HashMap<>();

  /** With the values of Calcite's input references, and of those to the enclosing query. */
  RowScope(Plan plan, List<Expr> inputs, List<Expr> captured, List<SortKey> order) {
    this.plan = plan;
    this.inputs = inputs;
    this.captured = captured;
    this.inputOrder = order;
    this.order = order;
  }

  static RowScope over(OrderedPlan input, List<Expr> captured) {
    return new RowScope(input.plan(), input.columns(), captured, input.order());
  }

  static RowScope over(Plan input, List<Expr> captured) {
    return over(OrderedPlan.unordered(input).typed(), captured);
  }

  /** A literal that is a column of a query, and that nothing has given a type, is text. */
  static Plan typed(Plan plan) {
    return plan instanceof Project project
        ? new Project(project.input(), project.expressions().stream().map(RowScope::typed).toList())
        : plan;
  }

  static Expr typed(Expr value) {
    return value.type() == Type.UNKNOWN ? Expressions.coerce(value, Type.TEXT) : value;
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

  /** Some value of the enclosing query's row, if this is a correlated subquery. */
  Optional<Expr> correlation() {
    return Stream.concat(captured.stream(), inputs.stream())
        .filter(Correlation::readsOuter)
        .findFirst();
  }

  List<SortKey> inputOrder() {
    return inputOrder;
  }

  List<SortKey> order() {
    return order;
  }

  void reorder(List<SortKey> keys) {
    order = keys;
  }

  /** A reference to a column with this value. */
  Expr computed(Expr value) {
    int position = column(value);
    return PlanBuilder.columns(plan()).get(position);
  }

  /** The value, in a form that may be mentioned more than once. */
  Expr shared(Expr value) {
    return Determinism.canMove(value) ? value : computed(value);
  }

  /** The position of a column with this value, which is added if there is none. */
  int column(Expr value) {
    if (value instanceof Expr.Input input && input.index() >= 0) {
      return input.index();
    }
    pending.add(typed(value));
    return PlanBuilder.width(plan) + pending.size() - 1;
  }

  Plan plan() {
    plan = PlanBuilder.append(plan, pending);
    pending.clear();
    return plan;
  }

  /** Moves on to a plan that was built on {@link #plan} and keeps its columns. */
  void advance(Plan extended) {
    plan = extended;
  }

  /** Moves on to the plan with a subquery attached, and returns the subquery's value. */
  Expr advance(JoinedSubquery subquery) {
    plan = subquery.plan();
    return subquery.columns().getFirst();
  }
}
