package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;

/** Rows that are part of the plan itself. */
public record Values(List<Type> types, Batch rows) implements Plan {
  public static final Values ONE_EMPTY_ROW = new Values(List.of(), new Batch(1, List.of()));

  @Override
  public List<Plan> inputs() {
    return List.of();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }
}
