package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Values;

/**
 * Predicate pull-up for a {@linkplain Scan#CONCEALED concealed} table that is searched in a
 * constant window: the terms of its filter that may fail are tested only on the rows in the window.
 * In the scan they would meet the rows near it too, which hidden rows help to choose, and so would
 * first have to be tried on the whole table. See
 * journal/bugs/errors-told-the-boxes-of-hidden-rows.md.
 */
public final class WindowsBeforeErrors {
  private WindowsBeforeErrors() {}

  /** For a plan whose joins have been ordered. */
  public static Plan apply(Plan plan) {
    Plan step = plan.mapInputs(WindowsBeforeErrors::apply);
    if (!(step instanceof SpatialJoin(Scan scan, JoinEdge edge)
        && scan.name().equals(Scan.CONCEALED)
        && isWindow(edge))) {
      return step;
    }
    List<Expr> terms = new ArrayList<>(scan.readersTerms());
    List<Expr> later = PlanBuilder.extract(terms, Expressions::mayFail);
    if (later.isEmpty() || !later.stream().allMatch(Determinism::canMove)) {
      return step;
    }
    scan.guard().ifPresent(terms::addFirst);
    return new SpatialJoin(
        new Scan(scan.table(), scan.name(), scan.columns(), scan.types(), Expr.and(terms)),
        edge.withResidual(Expr.and(PlanBuilder.concat(later, edge.residual().conjuncts()))));
  }

  private static boolean isWindow(JoinEdge edge) {
    return edge.kind() == JoinKind.SEMI
        && edge.probe().geometry() instanceof Expr.Input
        && (edge.probe().distance() == null || edge.probe().distance() instanceof Expr.Constant)
        && edge.side() instanceof JoinSide.BroadcastSide(Values _, _, _);
  }
}
