package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * One column of at least all the rows of a table that lie partly inside the task's ranges, and
 * partly outside. It may also give other rows, deleted ones included, and any row more than once.
 */
public record BorderScan(long table, int column, Type type) implements DistributedPlan {
  @Override
  public List<Type> types() {
    return List.of(type);
  }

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
    return "Scan of the rows on the task's border";
  }
}
