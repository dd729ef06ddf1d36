package org.geoquilt.plan;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * A plan by reference, like Spark's broadcast variable. The gateway keeps the plan while its query
 * runs, and a worker that needs it fetches it once, however many of its tasks name it.
 *
 * @param number unique within the query
 * @param broadcastBytes its size, if many workers will want it; or else 0
 * @param tables those that the plan reads, which a task must bring
 */
public record SharedPlan(
    String gateway, int number, int broadcastBytes, List<Type> types, Set<Long> tables)
    implements DistributedPlan {
  @Override
  public List<Plan> inputs() {
    return List.of();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }

  @Override
  public String describe() {
    return "Shared plan " + number;
  }
}
