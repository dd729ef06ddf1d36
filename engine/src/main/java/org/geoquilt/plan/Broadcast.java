package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * A relation that every task needs whole. The gateway computes it first and puts its rows into the
 * plan as {@link Values}, so no worker ever sees this node.
 */
public record Broadcast(Plan input) implements DistributedPlan {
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
    return new Broadcast(rewrite.apply(input));
  }

  @Override
  public String describe() {
    return "Broadcast";
  }
}
