package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * A relation and its logical order, as sort keys. Joins and exchanges keep no order, so it travels
 * in columns, and whatever depends on it sorts by them.
 *
 * <p>Where an order is asked for, it is total and the same on every replica: a table's rows come as
 * they were loaded, a function's as it gave them, groups by their keys, and a join's pairs as
 * nested loops would find them.
 *
 * <p>The left side of a join is its outer loop. The right side is that in a right join, and in an
 * inner join if it alone has an {@link OrderPromise}. Aggregates such as {@code array_agg}, window
 * functions and DISTINCT ON see their rows in this order, or break the ties of their own ORDER BY
 * by it.
 *
 * @param width how many of the plan's columns are the relation's; the rest serve only the order
 * @param order empty if none was asked for, or if there is only one row
 */
record OrderedPlan(Plan plan, int width, List<SortKey> order) {
  static OrderedPlan unordered(Plan plan) {
    return new OrderedPlan(plan, PlanBuilder.width(plan), List.of());
  }

  /** These values of each row, in an order by the input's columns. */
  static OrderedPlan project(Plan input, List<Expr> values, List<SortKey> order) {
    List<Expr> available = PlanBuilder.columns(input);
    List<Expr> columns = new ArrayList<>(values);
    List<SortKey> moved = new ArrayList<>();
    for (SortKey key : order) {
      Expr column = available.get(key.column());
      if (!columns.contains(column)) {
        columns.add(column);
      }
      if (moved.stream().noneMatch(earlier -> earlier.column() == columns.indexOf(column))) {
        moved.add(key.on(columns.indexOf(column)));
      }
    }
    return new OrderedPlan(PlanBuilder.project(input, columns), values.size(), moved);
  }

  /** The relation's own columns. */
  List<Expr> columns() {
    return PlanBuilder.columns(plan).subList(0, width);
  }

  /** The same order, over another plan with the same columns. */
  OrderedPlan with(Plan other) {
    return new OrderedPlan(other, width, order);
  }

  /** With no column of unknown type. */
  OrderedPlan typed() {
    return with(RowScope.typed(plan));
  }

  /** The relation's own columns, with the rows really in order. */
  Plan sorted() {
    return PlanBuilder.project(
        order.isEmpty() ? plan : new Sort(plan, order, Long.MAX_VALUE), columns());
  }
}
