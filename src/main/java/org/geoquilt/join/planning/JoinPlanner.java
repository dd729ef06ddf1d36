package org.geoquilt.join.planning;

import java.util.Comparator;
import java.util.IdentityHashMap;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.expression.Checkpoint;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;

/** Makes a logical plan one that can run: filters first, few columns, and joins in a good order. */
public final class JoinPlanner {
  /** Planning tries each relation as the root; beyond this many, only the largest. */
  private static final int MOST_ROOTS = 8;

  final Estimates estimates;

  /**
   * Each root that is tried asks for the same subqueries, which would multiply with their depth.
   */
  private final IdentityHashMap<Plan, Plan> memo = new IdentityHashMap<>();

  private JoinPlanner(Snapshot snapshot) {
    estimates = new Estimates(snapshot);
  }

  /** A plan with the same rows and columns. */
  public static Plan plan(Plan logical, Snapshot snapshot) {
    JoinPlanner planner = new JoinPlanner(snapshot);
    Plan filtered = new ImpliedConditions(planner.estimates).rewrite(FilterPushdown.apply(logical));
    Plan oneSided = new OuterJoins(planner.estimates).rewrite(filtered);
    Plan ordered = planner.order(ColumnPruning.apply(oneSided));
    return EagerAggregation.rewrite(ordered, planner.estimates);
  }

  Plan order(Plan plan) {
    Checkpoint.pass();
    if (!memo.containsKey(plan)) {
      memo.put(plan, orderAnew(plan));
    }
    return memo.get(plan);
  }

  private Plan orderAnew(Plan plan) {
    if (plan instanceof NearestJoin nearest) {
      return NearestPlanning.plan(nearest, this);
    } else if (!JoinGraph.absorbs(plan) && !JoinGraph.isPinned(plan)) {
      return plan.mapInputs(this::order);
    }
    JoinGraph graph = new JoinGraph(plan, this);
    return graph.relations.stream()
        .sorted(
            Comparator.comparingDouble((Relation relation) -> -relation.storedRows())
                .thenComparing(Relation::name)
                .thenComparingDouble(relation -> -relation.rows()))
        .limit(MOST_ROOTS)
        .map(root -> new JoinTree(graph, this).from(root))
        .reduce((best, next) -> next.cost() < best.cost() ? next : best)
        .orElseThrow()
        .plan();
  }
}
