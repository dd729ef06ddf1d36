package org.geoquilt.optimizer.rule;

import java.util.List;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;

/**
 * Makes a window of a spatial condition on a scalar subquery, as in {@code ST_DWithin(s.geom,
 * (SELECT geom FROM fires WHERE id = 7), 0.1)}. The join with that one row becomes a semi-join,
 * which is applied to its table before all other joins, as a window that is a literal is.
 */
public final class SubqueryWindows {
  private SubqueryWindows() {}

  /** Rewrites a plan whose columns have been pruned, and leaves them so. */
  public static Plan apply(Plan plan) {
    Plan rewritten = rewrite(plan);
    return rewritten.equals(plan) ? plan : ColumnPruning.apply(SemiJoinPushdown.apply(rewritten));
  }

  private static Plan rewrite(Plan plan) {
    Plan below = plan.mapInputs(SubqueryWindows::rewrite);
    return below instanceof Project(Join join, List<Expr> columns)
            && join.kind() == JoinKind.INNER
            && PlanBuilder.inputs(columns).length() <= PlanBuilder.width(join.left())
            && hasAtMostOneRow(join.right())
            && Determinism.canMerge(join)
            && join.condition().conjuncts().stream()
                .anyMatch(term -> !SpatialCondition.of(term).isEmpty())
        ? new Project(new Join(JoinKind.SEMI, join.left(), join.right(), join.condition()), columns)
        : below;
  }

  private static boolean hasAtMostOneRow(Plan plan) {
    return switch (plan) {
      case Project project -> hasAtMostOneRow(project.input());
      case Aggregate all -> all.keys().isEmpty();
      case Limit limit -> limit.count() <= 1;
      default -> false;
    };
  }
}
