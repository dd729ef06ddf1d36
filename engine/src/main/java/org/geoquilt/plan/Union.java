package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/** All rows of all inputs, which have the same types: UNION ALL. */
public record Union(List<Plan> inputs) implements Plan {
  @Override
  public List<Type> types() {
    return inputs.getFirst().types();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Union(inputs.stream().map(rewrite).toList());
  }
}
