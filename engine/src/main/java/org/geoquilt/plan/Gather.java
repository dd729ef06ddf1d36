package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;

/**
 * A gather exchange: the rows of a plan that is run as tasks. They come in no particular order, but
 * range by range if they are partitioned by ranges. The outputs of a {@link Combinable} step go
 * through a tree of merges if they prove to be many.
 */
public record Gather(Plan task, Pruning pruning) implements DistributedPlan {
  /**
   * The outcome of partition pruning.
   *
   * @param ranges the keys outside which the tasks have no input
   * @param dynamic whether the rows of a broadcast may narrow them, once those are known
   */
  public record Pruning(KeyRanges ranges, boolean dynamic) {
    public static final Pruning ALL_KEYS = new Pruning(KeyRanges.ALL, false);
    public static final Pruning NO_KEYS = new Pruning(KeyRanges.NONE, false);

    public Pruning union(Pruning other) {
      return new Pruning(ranges.union(other.ranges), dynamic || other.dynamic);
    }

    public Pruning intersection(Pruning other) {
      return new Pruning(ranges.intersection(other.ranges), dynamic || other.dynamic);
    }
  }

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
    return new Gather(rewrite.apply(task), pruning);
  }

  @Override
  public String describe() {
    return "Gather from the workers";
  }
}
