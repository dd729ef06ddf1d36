package org.geoquilt.optimizer.rule;

import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.KeyedPlan;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Reversal of a semi or anti join whose right side is large and cannot be searched where it is
 * stored. As written, all of that side would be sorted into pages for the few left rows to probe.
 * Instead it streams through an inner join, which gives the keys of the left rows that have a
 * match.
 */
record SemiJoinReversal(CardinalityEstimator estimates) {
  /** A row that is kept in pages costs about this many that stream. */
  private static final double LOPSIDED = 2;

  /** For a SEMI or ANTI join, and the conditions by which its left rows could probe. */
  Plan rewrite(Join join, List<SpatialCondition> searchable) {
    // A distance may give each row any number of matches, of which the join as written needs one.
    if (searchable.stream().anyMatch(condition -> isIndexed(join, condition))
        || searchable.stream().allMatch(condition -> condition.distance() != null)
        || estimates.rows(join.right()) <= LOPSIDED * estimates.rows(join.left())) {
      return join;
    }
    KeyedPlan left = KeyedPlan.of(join.left());
    int width = PlanBuilder.width(join.left());
    int added = PlanBuilder.width(left.plan()) - width;
    Expr condition = join.condition().renumber(column -> column < width ? column : column + added);
    Join pairs = new Join(JoinKind.INNER, left.plan(), join.right(), condition);
    if (!Determinism.isRepeatable(pairs)) {
      return join;
    }
    Plan matched = new Aggregate(PredicatePushdown.apply(pairs), left.key(), List.of());
    return PlanBuilder.project(
        new Join(join.kind(), left.plan(), matched, sameKey(left, matched)),
        PlanBuilder.columns(join.left()));
  }

  private boolean isIndexed(Join join, SpatialCondition condition) {
    return new ImpliedConditions(estimates).summary(join, condition.side()).isPresent();
  }

  private static Expr sameKey(KeyedPlan left, Plan keys) {
    List<Expr> own = PlanBuilder.columns(left.plan());
    List<Expr> found = PlanBuilder.columns(keys.types(), own.size());
    return Expr.and(
        IntStream.range(0, found.size())
            .mapToObj(
                key ->
                    Expressions.call(
                        "is_not_distinct_from", own.get(left.key().get(key)), found.get(key)))
            .toList());
  }
}
