package org.geoquilt.optimizer.rule;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ProjectionChain;

/**
 * Moves a search for the nearest rows below a cross join, if it reads only one side of that join.
 * In {@code FROM a, b WHERE b.id = (SELECT ... ORDER BY g <-> a.g LIMIT 1)} it then runs once for
 * each row of {@code a} and not for each pair, and its result becomes the key of the join.
 */
public final class NearestJoinPushdown {
  private NearestJoinPushdown() {}

  /** Rewrites a plan whose predicates have been pushed down, and leaves them so. */
  public static Plan apply(Plan plan) {
    return hasCandidate(plan) ? PredicatePushdown.apply(rewrite(plan)) : plan;
  }

  private static boolean hasCandidate(Plan plan) {
    return (plan instanceof NearestJoin nearest && crossJoinUnder(nearest) != null)
        || plan.inputs().stream().anyMatch(NearestJoinPushdown::hasCandidate);
  }

  private static Plan rewrite(Plan plan) {
    Plan step = plan.mapInputs(NearestJoinPushdown::rewrite);
    return step instanceof NearestJoin nearest ? push(nearest) : step;
  }

  private static Join crossJoinUnder(NearestJoin nearest) {
    return ProjectionChain.of(nearest.left()).input() instanceof Join join
            && join.kind() == JoinKind.INNER
            && join.condition().equals(Expr.TRUE)
            && Determinism.isDeterministic(nearest)
        ? join
        : null;
  }

  private static Plan push(NearestJoin nearest) {
    Join cross = crossJoinUnder(nearest);
    if (cross == null) {
      return nearest;
    }
    int left = PlanBuilder.width(cross.left());
    int both = PlanBuilder.width(cross);
    // These are the search's columns over those of the cross join, followed by the neighbour's.
    List<Expr> columns =
        PlanBuilder.concat(
            ProjectionChain.of(nearest.left()).columns(),
            PlanBuilder.columns(nearest.right().types(), both));
    BitSet read =
        PlanBuilder.inputs(
            nearest.expressions().stream()
                .map(each -> PlanBuilder.through(columns, each))
                .toList());
    boolean readsLeft = read.intersects(PlanBuilder.range(0, left));
    if (readsLeft == read.intersects(PlanBuilder.range(left, both))) {
      return nearest;
    }
    Plan probes = readsLeft ? cross.left() : cross.right();
    Plan other = readsLeft ? cross.right() : cross.left();
    int skipped = PlanBuilder.width(other);
    // The other side goes first, so that the neighbour's columns stay where they are.
    IntUnaryOperator place =
        column -> !readsLeft || column >= both ? column : (column + skipped) % both;
    List<Expr> moved = columns.stream().map(column -> column.renumber(place)).toList();
    NearestJoin below =
        nearest.over(
            probes, each -> PlanBuilder.through(moved, each).renumber(column -> column - skipped));
    return new Project(new Join(JoinKind.INNER, other, push(below), Expr.TRUE), moved);
  }
}
