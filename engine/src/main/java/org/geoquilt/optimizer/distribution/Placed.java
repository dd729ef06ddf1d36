package org.geoquilt.optimizer.distribution;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Shuffle;

/** A plan, and how its rows are spread. Its methods are the ways to spread them otherwise. */
record Placed(Plan plan, Distribution distribution) {
  static Placed atGateway(Plan plan) {
    return new Placed(plan, new Distribution.Single());
  }

  /** Whether the plan is for tasks, and so needs a {@link Gather} above it. */
  boolean inTasks() {
    return !(distribution instanceof Distribution.Single);
  }

  /** Whether the rows may be exchanged among workers, which may have to make them again. */
  boolean canShuffle() {
    return inTasks() && Determinism.isRepeatable(plan);
  }

  /** The same rows, as a plan for the gateway. */
  Plan gathered() {
    return inTasks() ? new Gather(plan, Gather.Pruning.ALL_KEYS) : plan;
  }

  /** The same rows, with those that are equal in the columns together. They move only if needed. */
  Placed colocated(List<Integer> columns) {
    if (distribution.colocates(columns)) {
      return this;
    }
    return columns.isEmpty() || !canShuffle()
        ? atGateway(gathered())
        : new Placed(
            new Shuffle(plan, Partitioning.Hash.of(columns, plan.types())),
            new Distribution.Hashed(columns));
  }

  /** A step where the rows are, which leaves their columns in their positions. */
  Placed then(UnaryOperator<Plan> step) {
    return then(step, IntUnaryOperator.identity());
  }

  /** A step where the rows are. See {@link Distribution#renumber}. */
  Placed then(UnaryOperator<Plan> step, IntUnaryOperator position) {
    return new Placed(step.apply(plan), distribution.renumber(position));
  }

  /** One step in each task, if there are any, and then another at the gateway. */
  Placed merged(UnaryOperator<Plan> inEachTask, UnaryOperator<Plan> atGateway) {
    return atGateway(atGateway.apply(inTasks() ? then(inEachTask).gathered() : plan));
  }
}
