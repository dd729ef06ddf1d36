package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Leakproof;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Values;

/**
 * Predicate pull-up for a table that {@linkplain Scan#hidesRows hides rows} and is searched in a
 * constant window: the reader's terms that are not {@link Leakproof} are tested only on the rows in
 * the window. In the scan they would meet the rows near it too, which hidden rows help to choose,
 * and so would first have to be tried on the whole table. See
 * journal/bugs/errors-told-the-boxes-of-hidden-rows.md.
 */
public final class WindowsBeforeErrors {
  private WindowsBeforeErrors() {}

  /** For a plan whose joins have been ordered. */
  public static Plan apply(Plan plan) {
    Plan step = plan.mapInputs(WindowsBeforeErrors::apply);
    if (!(step instanceof SpatialJoin(Scan scan, JoinEdge edge)
        && scan.hidesRows()
        && isWindow(edge))) {
      return step;
    }
    List<Expr> terms = new ArrayList<>(scan.readersTerms());
    List<Expr> later = PlanBuilder.extract(terms, term -> !Leakproof.is(term));
    if (later.isEmpty() || !later.stream().allMatch(Determinism::canMove)) {
      return step;
    }
    return new SpatialJoin(
        scan.withFilter(PlanBuilder.concat(scan.guards(), terms)),
        edge.withResidual(Expr.and(PlanBuilder.concat(later, edge.residual().conjuncts()))));
  }

  private static boolean isWindow(JoinEdge edge) {
    return edge.kind() == JoinKind.SEMI
        && edge.probe().geometry() instanceof Expr.Input
        && (edge.probe().distance() == null || edge.probe().distance() instanceof Expr.Constant)
        && edge.side() instanceof JoinSide.BroadcastSide(Values _, _, _);
  }
}
