package org.geoquilt.plan;

import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A step whose outputs, from any tasks, can be reduced further on their way to the step that
 * finishes its work, as by MapReduce's combiner. That may happen any number of times, or never.
 */
public interface Combinable {
  /** A plan that reduces such outputs to rows of the same types and meaning, if there is one. */
  Optional<UnaryOperator<Plan>> combiner();

  static Optional<UnaryOperator<Plan>> combinerOf(Plan plan) {
    return plan instanceof Combinable step ? step.combiner() : Optional.empty();
  }
}
