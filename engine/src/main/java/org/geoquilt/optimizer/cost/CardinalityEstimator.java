package org.geoquilt.optimizer.cost;

import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/**
 * Cardinality estimation: rough sizes, from the tables' row counts and the textbook guesses for
 * conditions.
 */
public record CardinalityEstimator(Snapshot snapshot) {
  private static final double EQUALITY = 0.1;
  private static final double OTHER_CONDITION = 0.4;
  private static final double GROUPS_PER_ROW = 0.1;

  public Table table(Scan scan) {
    return snapshot.table(scan.table()).orElseThrow();
  }

  public double rows(Plan plan) {
    return switch (plan) {
      case Scan scan -> table(scan).rows() * selectivity(scan.filter());
      case Values values -> values.rows().size();
      case Filter filter -> rows(filter.input()) * selectivity(filter.condition());
      case Aggregate aggregate ->
          aggregate.keys().isEmpty() ? 1 : rows(aggregate.input()) * GROUPS_PER_ROW;
      case Limit limit -> Math.min((double) limit.count(), rows(limit.input()));
      case Sort sort -> Math.min((double) sort.limit(), rows(sort.input()));
      case Union union -> union.inputs().stream().mapToDouble(this::rows).sum();
      case Join join when !join.kind().outputsRight() -> rows(join.left());
      default -> plan.inputs().stream().mapToDouble(this::rows).max().orElse(1);
    };
  }

  /** The rows of the largest table under the plan, unfiltered. */
  public double largestTable(Plan plan) {
    return plan instanceof Scan scan
        ? table(scan).rows()
        : plan.inputs().stream().mapToDouble(this::largestTable).max().orElse(0);
  }

  static double selectivity(Expr condition) {
    double kept = 1;
    for (Expr term : condition.conjuncts()) {
      kept *= isEquality(term) ? EQUALITY : OTHER_CONDITION;
    }
    return kept;
  }

  public static boolean isEquality(Expr condition) {
    return condition instanceof Expr.Call call && call.function().equals("=");
  }
}
