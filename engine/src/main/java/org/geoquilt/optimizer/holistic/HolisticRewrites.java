package org.geoquilt.optimizer.holistic;

import java.util.Optional;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;

/** Applies this package's rewrites to a plan whose joins are already ordered. */
public final class HolisticRewrites {
  private HolisticRewrites() {}

  public static Plan rewrite(Plan plan) {
    Optional<AggregateUses> uses = AggregateUses.of(plan);
    if (uses.isPresent()) {
      Plan grouping = HullPushdown.rewrite(uses.get()).grouping();
      return withGrouping(plan, grouping.mapInputs(HolisticRewrites::rewrite));
    }
    Plan below = plan.mapInputs(HolisticRewrites::rewrite);
    return below instanceof Filter filter ? GroupLimitPushdown.rewrite(filter) : below;
  }

  private static Plan withGrouping(Plan plan, Plan grouping) {
    return plan instanceof Aggregate
        ? grouping
        : plan.mapInputs(input -> withGrouping(input, grouping));
  }
}
