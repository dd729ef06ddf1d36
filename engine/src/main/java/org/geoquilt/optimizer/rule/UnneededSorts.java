package org.geoquilt.optimizer.rule;

import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;

/**
 * Sort elimination: drops the order of rows that are only counted or summed, as those of a subquery
 * with DISTINCT ON often are. To keep it, all of them would pass through the gateway.
 */
public final class UnneededSorts {
  private UnneededSorts() {}

  public static Plan apply(Plan plan) {
    Plan rewritten = plan.mapInputs(UnneededSorts::apply);
    return rewritten instanceof Aggregate totals
            && totals.keys().isEmpty()
            && totals.calls().stream()
                .allMatch(call -> AggregateSignature.isOrderInsensitive(call.function()))
        ? totals.mapInputs(UnneededSorts::inAnyOrder)
        : rewritten;
  }

  private static Plan inAnyOrder(Plan plan) {
    return switch (plan) {
      case Sort(Plan input, _, long limit) when limit == Long.MAX_VALUE -> inAnyOrder(input);
      case Project _, Filter _ when Determinism.canMerge(plan) ->
          plan.mapInputs(UnneededSorts::inAnyOrder);
      default -> plan;
    };
  }
}
