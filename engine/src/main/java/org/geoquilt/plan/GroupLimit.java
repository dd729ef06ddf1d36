package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * The top N of each group, as a filter below a window that ranks the rows. It keeps every row whose
 * rank is at most the count, and may keep others. So it can run on any part of the rows, and again
 * on what that leaves.
 */
public record GroupLimit(
    Plan input, List<Integer> partition, List<SortKey> order, Ranking ranking, int count)
    implements Plan, Combinable {
  /** The window function that the count limits. */
  public enum Ranking {
    ROW_NUMBER,
    RANK,
    DENSE_RANK
  }

  @Override
  public Optional<UnaryOperator<Plan>> combiner() {
    return Optional.of(rows -> mapInputs(_ -> rows));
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
    return new GroupLimit(rewrite.apply(input), partition, order, ranking, count);
  }
}
