package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/** One row for each group: its keys, then its aggregates. With no keys, exactly one row. */
public record Aggregate(Plan input, List<Integer> keys, List<AggregateCall> calls) implements Plan {
  @Override
  public List<Type> types() {
    return Stream.concat(
            keys.stream().map(input.types()::get), calls.stream().map(AggregateCall::type))
        .toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Aggregate(rewrite.apply(input), keys, calls);
  }
}
