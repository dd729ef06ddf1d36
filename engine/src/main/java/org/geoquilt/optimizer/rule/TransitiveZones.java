package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Predicate inference by transitivity, for a {@link SridGuard}: {@code a.zone = c.zone AND b.zone =
 * c.zone} gives the join of {@code a} and {@code b} below it the equality that keeps their SRIDs
 * apart.
 */
record TransitiveZones(CardinalityEstimator estimates) {
  /** Changes the inputs of this node only, and only those that may compare several SRIDs. */
  Plan rewrite(Plan plan) {
    if (!(plan instanceof Join(JoinKind kind, Plan left, Plan right, Expr on))) {
      return plan;
    }
    int width = PlanBuilder.width(left);
    // Only a side whose unmatched rows are dropped may lose them sooner.
    boolean dropsLeft = kind == JoinKind.INNER || kind == JoinKind.SEMI || kind == JoinKind.RIGHT;
    boolean dropsRight = kind != JoinKind.RIGHT && kind != JoinKind.FULL;
    return new Join(
        kind,
        dropsLeft ? narrowed(left, 0, on) : left,
        dropsRight ? narrowed(right, width, on) : right,
        on);
  }

  /** A cast between integers changes no value. */
  private static Expr unwidened(Expr value) {
    return value instanceof Expr.Call call
            && call.function().equals("cast")
            && call.type().isInteger()
            && call.arguments().getFirst().type().isInteger()
        ? call.arguments().getFirst()
        : value;
  }

  private Plan narrowed(Plan side, int first, Expr on) {
    BitSet columns = PlanBuilder.range(first, first + PlanBuilder.width(side));
    Map<Expr, Expr> partners = new HashMap<>();
    List<Expr> implied = new ArrayList<>();
    for (Expr term : on.conjuncts()) {
      if (SridGuard.asEquality(term) instanceof Expr.Call call
          && SridGuard.isEquality(call)
          && Determinism.canMove(call)) {
        for (List<Expr> order : List.of(call.arguments(), call.arguments().reversed())) {
          Expr own = order.getFirst();
          if (TransitiveFilters.compareAlike(own.type(), order.getLast().type())
              && !own.inputs().isEmpty()
              && Determinism.canPushTo(columns, own)) {
            Expr earlier = partners.putIfAbsent(unwidened(order.getLast()), own);
            if (earlier != null) {
              implied.add(
                  Expressions.call(call.function(), earlier, own)
                      .renumber(column -> column - first));
            }
          }
        }
      }
    }
    return implied.isEmpty() || !new SridEstimator(estimates).mayCompareSeveral(side)
        ? side
        : PredicatePushdown.apply(PlanBuilder.filter(side, implied));
  }
}
