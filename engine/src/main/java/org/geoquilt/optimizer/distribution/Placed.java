package org.geoquilt.optimizer.distribution;

import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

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

  /** The same rows, as a plan that tasks can have, if they are in tasks or sure to be few. */
  Optional<Placed> forTasks() {
    if (inTasks()) {
      return Optional.of(this);
    }
    return isSmall(plan)
        ? Optional.of(new Placed(new Broadcast(plan), new Distribution.Scattered()))
        : Optional.empty();
  }

  private static boolean isSmall(Plan plan) {
    return switch (plan) {
      case Values _ -> true;
      case Limit limit -> limit.count() <= ExchangeLimits.USUAL.broadcastRows();
      case FinalAggregate groups -> groups.keyCount() == 0;
      case Project _, Filter _, Aggregate _, Union _ ->
          plan.inputs().stream().allMatch(Placed::isSmall);
      default -> false;
    };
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
