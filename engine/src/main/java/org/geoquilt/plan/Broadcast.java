package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * A broadcast exchange: a relation that every task needs whole. The gateway computes it first and
 * puts its rows into the plan as {@link Values}, so no worker ever sees this node.
 *
 * @param adaptive for the right side of a {@link Join}: whether both sides are shuffled by its keys
 *     instead, if these rows prove to be many
 */
public record Broadcast(Plan input, boolean adaptive) implements DistributedPlan {
  public Broadcast(Plan input) {
    this(input, false);
  }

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
    return new Broadcast(rewrite.apply(input), adaptive);
  }

  @Override
  public String describe() {
    return adaptive
        ? "Adaptive broadcast: to every task if few rows, else both sides are shuffled by key"
        : "Broadcast";
  }
}
