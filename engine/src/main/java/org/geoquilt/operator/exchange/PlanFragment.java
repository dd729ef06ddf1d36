package org.geoquilt.operator.exchange;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Union;

/**
 * A plan that is ready to run, and where. At run time a relation is a list of these, whose rows
 * together are the relation's.
 */
sealed interface PlanFragment {
  Plan plan();

  /** A step on these rows, in the same place. */
  PlanFragment then(UnaryOperator<Plan> step);

  static List<PlanFragment> then(List<PlanFragment> relation, UnaryOperator<Plan> step) {
    return relation.stream().map(fragment -> fragment.then(step)).toList();
  }

  static boolean areAtGateway(List<PlanFragment> relation) {
    return relation.stream().allMatch(AtGateway.class::isInstance);
  }

  /** All the rows of some plans, of which there is at least one. */
  static Plan union(List<Plan> plans) {
    return plans.size() == 1 ? plans.getFirst() : new Union(plans);
  }

  record AtGateway(Plan plan) implements PlanFragment {
    @Override
    public PlanFragment then(UnaryOperator<Plan> step) {
      return new AtGateway(step.apply(plan));
    }
  }

  /** Over stored rows, as tasks that divide the keys among them. */
  record OverKeys(Plan plan, Gather.Pruning pruning) implements PlanFragment {
    @Override
    public PlanFragment then(UnaryOperator<Plan> step) {
      return new OverKeys(step.apply(plan), pruning);
    }
  }

  /** As one task, whose plan scans nothing. */
  record OnWorker(Plan plan, Host host) implements PlanFragment {
    @Override
    public PlanFragment then(UnaryOperator<Plan> step) {
      return new OnWorker(step.apply(plan), host);
    }
  }

  /**
   * A worker, and one of its keys, by which a task moves to another replica if the worker fails.
   * One key cannot be divided, so the task counts once.
   */
  record Host(String worker, long key) {
    KeyRanges ranges() {
      return KeyRanges.of(key, key + 1);
    }
  }
}
