package org.geoquilt.join.planning;

import java.util.List;
import org.geoquilt.expression.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;

/** A plan's columns, in terms of the first step below it that is not a repeatable projection. */
record Projected(Plan input, List<Expr> columns) {
  static Projected of(Plan plan) {
    List<Expr> columns = Plans.columns(plan.types(), 0);
    while (plan instanceof Project(Plan input, List<Expr> below) && Determinism.canMerge(plan)) {
      columns = columns.stream().map(column -> Plans.through(below, column)).toList();
      plan = input;
    }
    return new Projected(plan, columns);
  }
}
