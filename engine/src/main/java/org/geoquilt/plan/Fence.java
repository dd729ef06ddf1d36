package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * An optimisation fence, as OFFSET 0 and MATERIALIZED make one: no condition that may fail is asked
 * of a row that the input would drop. It changes no row.
 *
 * @param secures whether it is a security barrier, which only what is {@link Leakproof} may cross
 */
public record Fence(Plan input, boolean secures) implements Plan {
  public Fence(Plan input) {
    this(input, false);
  }

  /** Returns a security barrier over the rows, which are first sorted if there are any keys. */
  public static Fence securityBarrier(Plan rows, List<SortKey> order) {
    return new Fence(order.isEmpty() ? rows : new Sort(rows, order, Long.MAX_VALUE), true);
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
    return new Fence(rewrite.apply(input), secures);
  }
}
