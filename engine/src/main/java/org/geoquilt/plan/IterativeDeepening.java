package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * The rows of the first attempt that has so many, or else of the last. The attempts have the same
 * columns, and each is run only if those before it fell short.
 */
public record IterativeDeepening(List<Plan> inputs, long rows) implements Plan {
  @Override
  public List<Type> types() {
    return inputs.getFirst().types();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new IterativeDeepening(inputs.stream().map(rewrite).toList(), rows);
  }
}
