package org.geoquilt.optimizer.rule;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Window;

/**
 * Moves a filter by a subquery below a join that may compare several SRIDs, since that filter may
 * be what keeps them apart. A semi-join moves itself. A condition on a scalar subquery stays, and
 * is repeated below as a semi-join with that subquery's row.
 */
public record SubqueryZones(CardinalityEstimator estimates) {
  /** Rewrites a plan whose predicates have been pushed down. */
  public Plan rewrite(Plan plan) {
    Plan rewritten = plan.mapInputs(this::rewrite);
    return switch (rewritten) {
      case Join semi when !semi.kind().outputsRight() -> moved(semi).orElse(semi);
      case Join(JoinKind kind, Plan rows, Plan value, Expr on)
          when kind == JoinKind.INNER && !on.equals(Expr.TRUE) && isOneRow(value) ->
          moved(new Join(JoinKind.SEMI, rows, value, on))
              .<Plan>map(fewer -> new Join(kind, fewer, value, on))
              .orElse(rewritten);
      default -> rewritten;
    };
  }

  /** Whether the plan gives exactly one row, and the same each time that it runs. */
  private static boolean isOneRow(Plan plan) {
    return plan instanceof Project project
        ? isOneRow(project.input())
        : plan instanceof Aggregate all && all.keys().isEmpty() && choosesNoRows(all.input());
  }

  private static boolean choosesNoRows(Plan plan) {
    return !(plan instanceof Limit || plan instanceof Window || plan instanceof NearestJoin)
        && plan.inputs().stream().allMatch(SubqueryZones::choosesNoRows);
  }

  /** A zone is no shape. The fence keeps the ordering of joins from lifting the filter again. */
  private Optional<Plan> moved(Join semi) {
    List<Type> types = PlanBuilder.concat(semi.left().types(), semi.right().types());
    if (semi.condition().inputs().stream().anyMatch(column -> types.get(column).isSpatial())) {
      return Optional.empty();
    }
    SridEstimator srids = new SridEstimator(estimates);
    return new SemiJoinPushdown(join -> srids.mayDifferIn(join, join.condition()), Fence::new)
        .moved(semi);
  }
}
