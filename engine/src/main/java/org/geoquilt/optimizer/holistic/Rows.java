package org.geoquilt.optimizer.holistic;

import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;

/** A plan in the making, whose columns keep their positions as further ones are appended. */
final class Rows {
  private Plan plan;

  Rows(Plan plan) {
    this.plan = plan;
  }

  Plan plan() {
    return plan;
  }

  Expr at(int column) {
    return new Expr.Input(column, plan.types().get(column));
  }

  List<Expr> at(List<Integer> columns) {
    return columns.stream().map(this::at).toList();
  }

  /** Appends a column, and returns its position. */
  int add(Expr value) {
    return advance(PlanBuilder.append(plan, List.of(value)));
  }

  int add(String function, Expr... arguments) {
    return add(Expressions.call(function, arguments));
  }

  /** Appends a window function over whole partitions. */
  int add(
      AggregateCall function,
      List<Integer> partition,
      List<SortKey> order,
      List<SortKey> tieBreaks) {
    WindowCall call =
        new WindowCall(
            function,
            WindowCall.Unit.GROUPS,
            WindowCall.UNBOUNDED_PRECEDING,
            WindowCall.UNBOUNDED_FOLLOWING);
    return advance(new Window(plan, partition, order, tieBreaks, List.of(call)));
  }

  /**
   * Repeats each row for the elements of an array, or once if it has none. Returns the element's
   * position, which its ordinal follows.
   */
  int unnest(int array) {
    Type element = plan.types().get(array).element();
    return advance(
            new Generate(plan, Generate.Function.ELEMENTS, List.of(array), element, true, true))
        - 1;
  }

  /** True for one of the rows that {@link #unnest} made of each. */
  Expr isFirst(int element) {
    Expr one = PlanBuilder.bigint(1);
    return Expressions.call("=", Expressions.call("coalesce", at(element + 1), one), one);
  }

  /**
   * Joins rows whose first columns are these keys, with NULL equal to NULL. Returns the position of
   * their next column.
   */
  int join(JoinKind kind, List<Integer> keys, Plan other) {
    int width = PlanBuilder.width(plan);
    List<Expr> theirs = PlanBuilder.columns(other.types(), width);
    List<Expr> equal =
        IntStream.range(0, keys.size())
            .mapToObj(i -> Expressions.call("is_not_distinct_from", at(keys.get(i)), theirs.get(i)))
            .toList();
    plan = new Join(kind, plan, other, Expr.and(equal));
    return width + keys.size();
  }

  void filter(Expr condition) {
    plan = PlanBuilder.filter(plan, condition);
  }

  /** A call of one of SQL's aggregates, with a filter column or -1. */
  AggregateCall call(String function, int argument, int filter) {
    Type type = AggregateSignature.resolve(function, List.of(at(argument).type())).result();
    return new AggregateCall(function, List.of(argument), false, filter, List.of(), type);
  }

  Rows groupBy(List<Integer> keys, List<AggregateCall> calls) {
    return new Rows(new Aggregate(plan, keys, calls));
  }

  Plan select(List<Integer> columns) {
    return PlanBuilder.project(plan, at(columns));
  }

  private int advance(Plan next) {
    plan = next;
    return PlanBuilder.width(plan) - 1;
  }
}
