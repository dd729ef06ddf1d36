package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/** The rows of a plan that is run as tasks over all keys, in no particular order. */
public record Gather(Plan task) implements DistributedPlan {
  @Override
  public List<Type> types() {
    return task.types();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(task);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Gather(rewrite.apply(task));
  }

  @Override
  public String describe() {
    return "Gather from the workers";
  }
}
