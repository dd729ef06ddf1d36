package org.geoquilt.optimizer.joinorder;

import java.util.Comparator;
import java.util.IdentityHashMap;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.runtime.Checkpoint;

/**
 * Cost-based join ordering: tries the largest relations of each {@link JoinGraph} as the root of a
 * {@link JoinTree}, and keeps the tree that moves the fewest rows. One instance serves one query.
 */
public final class JoinReorderer {
  /** Planning tries each relation as the root; beyond this many, only the largest. */
  private static final int MOST_ROOTS = 8;

  /**
   * Both orders of a cross join cost the same but for rounding, which must not decide that the
   * larger table is broadcast.
   */
  private static final double CLEARLY_LESS = 1 - 1e-9;

  private final CardinalityEstimator estimates;

  /**
   * Each root that is tried asks for the same subqueries, which would multiply with their depth.
   */
  private final IdentityHashMap<Plan, Plan> memo = new IdentityHashMap<>();

  public JoinReorderer(CardinalityEstimator estimates) {
    this.estimates = estimates;
  }

  /** A plan with the same rows and columns. */
  public Plan order(Plan plan) {
    Checkpoint.pass();
    if (!memo.containsKey(plan)) {
      memo.put(plan, orderAnew(plan));
    }
    return memo.get(plan);
  }

  private Plan orderAnew(Plan plan) {
    if (plan instanceof NearestJoin nearest) {
      return NearestJoinPlanner.plan(nearest, estimates, this::order);
    } else if (!JoinGraph.absorbs(plan) && !JoinGraph.isPinned(plan)) {
      return plan.mapInputs(this::order);
    }
    JoinGraph graph = new JoinGraph(plan, estimates, this::order);
    return graph.relations.stream()
        .sorted(
            Comparator.comparingDouble((BaseRelation relation) -> -relation.storedRows())
                .thenComparing(BaseRelation::name)
                .thenComparingDouble(relation -> -relation.rows()))
        .limit(MOST_ROOTS)
        .map(root -> new JoinTree(graph).from(root))
        .reduce((best, next) -> next.cost() < best.cost() * CLEARLY_LESS ? next : best)
        .orElseThrow()
        .plan();
  }
}
