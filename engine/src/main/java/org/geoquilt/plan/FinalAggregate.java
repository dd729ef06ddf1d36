package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * Merges the rows of a {@link PartialAggregate} into those of the whole {@link Aggregate}.
 *
 * @param rowTypes the types of the rows that were aggregated, to which the calls still refer
 */
public record FinalAggregate(
    Plan input, int keyCount, List<AggregateCall> calls, List<Type> rowTypes)
    implements DistributedPlan {
  @Override
  public List<Type> types() {
    return Stream.concat(
            input.types().stream().limit(keyCount), calls.stream().map(AggregateCall::type))
        .toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new FinalAggregate(rewrite.apply(input), keyCount, calls, rowTypes);
  }

  @Override
  public String describe() {
    return "Final aggregate" + AggregateCall.describe(keyCount, calls);
  }
}
