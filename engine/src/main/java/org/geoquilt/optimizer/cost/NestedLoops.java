package org.geoquilt.optimizer.cost;

import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;

/** Finds the joins of a distributed plan that have neither a key nor a search by place. */
public record NestedLoops(CardinalityEstimator estimates) {
  /** Comparing so many pairs takes seconds of CPU time at the least. */
  private static final double MANY_PAIRS = 1e8;

  /** Whether the step is such a join, and its tables give each side more than one row. */
  public boolean isOne(Plan step) {
    return pairsOf(step) > 0;
  }

  /** Whether any of the plan's joins compares so many pairs that its user should be told. */
  public boolean hasLargeOne(Plan plan) {
    return pairsOf(plan) >= MANY_PAIRS || plan.inputs().stream().anyMatch(this::hasLargeOne);
  }

  private double pairsOf(Plan step) {
    if (!(step instanceof Join join) || !JoinKeys.of(join).left().isEmpty()) {
      return 0;
    }
    double left = rows(join.left());
    double right = rows(join.right());
    return left > 1 && right > 1 ? left * right : 0;
  }

  /** A step whose size cannot be guessed counts as one row, so that no warning is a false alarm. */
  private double rows(Plan plan) {
    return switch (plan) {
      case Scan _, Values _ -> estimates.rows(plan);
      case Limit limit -> Math.min((double) limit.count(), rows(limit.input()));
      case Sort sort -> Math.min((double) sort.limit(), rows(sort.input()));
      case Project _, Fence _, Window _, Gather _, Broadcast _, Shuffle _, Union _ ->
          plan.inputs().stream().mapToDouble(this::rows).sum();
      case NearestSearch search -> rows(search.input());
      case SpatialJoin(Plan input, JoinEdge edge) when edge.kind() == JoinKind.LEFT -> rows(input);
      default -> 1;
    };
  }
}
