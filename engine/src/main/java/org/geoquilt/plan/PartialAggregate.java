package org.geoquilt.plan;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * The keys of the groups among some rows, then each aggregate's state, which may take several
 * columns. A group may come more than once.
 *
 * @param borders by the position of each {@link AggregateCall#COUNT_OF_KEYS}, the values that other
 *     tasks may see too
 */
public record PartialAggregate(
    Plan input,
    List<Integer> keys,
    List<AggregateCall> calls,
    List<Type> types,
    Map<Integer, BorderScan> borders)
    implements DistributedPlan, Combinable {
  public PartialAggregate(
      Plan input, List<Integer> keys, List<AggregateCall> calls, List<Type> types) {
    this(input, keys, calls, types, Map.of());
  }

  @Override
  public Optional<UnaryOperator<Plan>> combiner() {
    return Optional.of(
        states -> new IntermediateAggregate(states, keys.size(), calls, input.types()));
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new PartialAggregate(rewrite.apply(input), keys, calls, types, borders);
  }

  @Override
  public String describe() {
    return "Partial aggregate" + AggregateCall.describe(keys.size(), calls);
  }
}
