package org.geoquilt.optimizer.distribution;

import java.util.List;
import java.util.Set;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Two-phase aggregation: each task makes the states of its groups, and the states of a group are
 * brought together and merged. Groups that are already together are finished where they are.
 */
final class AggregatePlacement {
  private AggregatePlacement() {}

  static Placed place(Aggregate whole) {
    Placed input = ExchangePlanner.place(whole.input());
    List<Integer> keys = whole.keys();
    if (!input.inTasks()) {
      return input.then(rows -> new Aggregate(rows, keys, whole.calls()));
    }
    if (keys.isEmpty() && isOverOneDistinctColumn(whole.calls())) {
      return place(distinctAsGrouping(whole));
    }
    GroupingSpec grouping = GroupingSpec.of(whole.input(), keys, whole.calls());
    return input
        .then(
            rows -> new PartialAggregate(rows, keys, whole.calls(), grouping.stateTypes()),
            keys::indexOf)
        .colocated(PlanBuilder.positions(0, keys.size()))
        .then(
            states -> new FinalAggregate(states, keys.size(), whole.calls(), grouping.rowTypes()));
  }

  private static boolean isOverOneDistinctColumn(List<AggregateCall> calls) {
    return !calls.isEmpty()
        && calls.stream()
            .allMatch(
                call ->
                    call.distinct()
                        && call.filter() < 0
                        && Set.of("count", "sum", "avg").contains(call.function())
                        && call.order().isEmpty()
                        && call.arguments().equals(calls.getFirst().arguments()));
  }

  /** One group's set of values can be neither spilled nor shuffled, but a grouping by them can. */
  private static Aggregate distinctAsGrouping(Aggregate whole) {
    Plan values = new Aggregate(whole.input(), whole.calls().getFirst().arguments(), List.of());
    List<AggregateCall> calls =
        whole.calls().stream()
            .map(
                call ->
                    new AggregateCall(
                        call.function(), List.of(0), false, -1, List.of(), call.type()))
            .toList();
    return new Aggregate(values, List.of(), calls);
  }
}
