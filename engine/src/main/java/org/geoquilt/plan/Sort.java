package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/** The rows in order. Only the first {@code limit} are wanted; Long.MAX_VALUE means all. */
public record Sort(Plan input, List<SortKey> keys, long limit) implements Plan {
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
    return new Sort(rewrite.apply(input), keys, limit);
  }
}
