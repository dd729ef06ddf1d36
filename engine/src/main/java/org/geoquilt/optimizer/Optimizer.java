package org.geoquilt.optimizer;

import java.util.Comparator;
import java.util.IdentityHashMap;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.joinorder.BaseRelation;
import org.geoquilt.optimizer.joinorder.JoinGraph;
import org.geoquilt.optimizer.joinorder.JoinTree;
import org.geoquilt.optimizer.joinorder.NearestJoinPlanner;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.optimizer.rule.EagerAggregation;
import org.geoquilt.optimizer.rule.ImpliedConditions;
import org.geoquilt.optimizer.rule.OuterJoinRewrite;
import org.geoquilt.optimizer.rule.PredicatePushdown;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.runtime.Checkpoint;

/** Makes a logical plan one that can run: filters first, few columns, and joins in a good order. */
public final class Optimizer {
  /** Planning tries each relation as the root; beyond this many, only the largest. */
  private static final int MOST_ROOTS = 8;

  public final CardinalityEstimator estimates;

  /**
   * Each root that is tried asks for the same subqueries, which would multiply with their depth.
   */
  private final IdentityHashMap<Plan, Plan> memo = new IdentityHashMap<>();

  private Optimizer(Snapshot snapshot) {
    estimates = new CardinalityEstimator(snapshot);
  }

  /** A plan with the same rows and columns. */
  public static Plan plan(Plan logical, Snapshot snapshot) {
    Optimizer planner = new Optimizer(snapshot);
    Plan filtered =
        new ImpliedConditions(planner.estimates).rewrite(PredicatePushdown.apply(logical));
    Plan oneSided = new OuterJoinRewrite(planner.estimates).rewrite(filtered);
    Plan ordered = planner.order(ColumnPruning.apply(oneSided));
    return EagerAggregation.rewrite(ordered, planner.estimates);
  }

  public Plan order(Plan plan) {
    Checkpoint.pass();
    if (!memo.containsKey(plan)) {
      memo.put(plan, orderAnew(plan));
    }
    return memo.get(plan);
  }

  private Plan orderAnew(Plan plan) {
    if (plan instanceof NearestJoin nearest) {
      return NearestJoinPlanner.plan(nearest, this);
    } else if (!JoinGraph.absorbs(plan) && !JoinGraph.isPinned(plan)) {
      return plan.mapInputs(this::order);
    }
    JoinGraph graph = new JoinGraph(plan, this);
    return graph.relations.stream()
        .sorted(
            Comparator.comparingDouble((BaseRelation relation) -> -relation.storedRows())
                .thenComparing(BaseRelation::name)
                .thenComparingDouble(relation -> -relation.rows()))
        .limit(MOST_ROOTS)
        .map(root -> new JoinTree(graph, this).from(root))
        .reduce((best, next) -> next.cost() < best.cost() ? next : best)
        .orElseThrow()
        .plan();
  }
}
