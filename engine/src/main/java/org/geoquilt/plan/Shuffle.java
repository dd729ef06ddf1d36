package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * An adaptive repartitioning: brings the rows of each partition together: all at the gateway if
 * they prove to be few, or else on the workers. The steps above it, up to the next {@link Gather},
 * run where the rows are. Two that are the inputs of a {@link Join} are partitioned alike.
 */
public record Shuffle(Plan input, Partitioning partitioning) implements DistributedPlan {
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
    return new Shuffle(rewrite.apply(input), partitioning);
  }

  @Override
  public String describe() {
    return "Adaptive shuffle by %s: to the gateway if few rows, else among the workers"
        .formatted(partitioning instanceof Partitioning.Range ? "ranges" : "key");
  }
}
