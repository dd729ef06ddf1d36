package org.geoquilt.plan;

import java.util.List;
import org.geoquilt.expression.ir.Expr;

/** A plan's columns, in terms of the first step below it that is not a repeatable projection. */
public record ProjectionChain(Plan input, List<Expr> columns) {
  public static ProjectionChain of(Plan plan) {
    List<Expr> columns = PlanBuilder.columns(plan);
    while (plan instanceof Project(Plan input, List<Expr> below) && Determinism.canMerge(plan)) {
      columns = columns.stream().map(column -> PlanBuilder.through(below, column)).toList();
      plan = input;
    }
    return new ProjectionChain(plan, columns);
  }
}
