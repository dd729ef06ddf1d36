package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/** At most {@code count} rows, after skipping {@code offset}. */
public record Limit(Plan input, long offset, long count) implements Plan {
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
    return new Limit(rewrite.apply(input), offset, count);
  }
}
