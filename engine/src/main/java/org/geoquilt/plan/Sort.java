package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * The rows in order. Only the first {@code limit} are wanted; Long.MAX_VALUE means all. With a
 * limit, the keys that a query is translated to leave no ties.
 */
public record Sort(Plan input, List<SortKey> keys, long limit) implements Plan, Combinable {
  /** The first rows of all are among the first rows of each part. */
  @Override
  public Optional<UnaryOperator<Plan>> combiner() {
    return limit == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(rows -> new Sort(rows, keys, limit));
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
    return new Sort(rewrite.apply(input), keys, limit);
  }
}
