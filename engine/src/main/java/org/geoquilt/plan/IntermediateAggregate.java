package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * Merges the rows of a {@link PartialAggregate} into fewer such rows. A group may still come more
 * than once.
 *
 * @param rowTypes the types of the rows that were aggregated, to which the calls still refer
 */
public record IntermediateAggregate(
    Plan input, int keyCount, List<AggregateCall> calls, List<Type> rowTypes)
    implements DistributedPlan {
  @Override
  public List<Type> types() {
    return input.types();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new IntermediateAggregate(rewrite.apply(input), keyCount, calls, rowTypes);
  }

  @Override
  public String describe() {
    return "Intermediate aggregate" + AggregateCall.describe(keyCount, calls);
  }
}
