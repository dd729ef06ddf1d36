package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * An optimisation fence, as OFFSET 0 and MATERIALIZED make one: no condition that may fail is asked
 * of a row that the input would drop. It changes no row, and never runs.
 */
public record Fence(Plan input) implements Plan {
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
    return new Fence(rewrite.apply(input));
  }
}
