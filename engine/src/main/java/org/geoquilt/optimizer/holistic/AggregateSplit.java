package org.geoquilt.optimizer.holistic;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Computes a grouping's calls by several plans, and joins their groups. Each plan reads the input
 * for itself, which must therefore be repeatable.
 */
final class AggregateSplit {
  private final Aggregate grouping;
  private final Map<Integer, Expr> results = new HashMap<>();
  private final Set<Integer> taken = new HashSet<>();
  private Rows joined;

  AggregateSplit(Aggregate grouping) {
    this.grouping = grouping;
  }

  boolean isEmpty() {
    return joined == null;
  }

  /**
   * Has a plan stand in for some calls. Its rows are the grouping's keys and then other columns,
   * which this returns as they are in the join.
   */
  List<Expr> add(List<Integer> calls, Plan groups) {
    int keyCount = grouping.keys().size();
    int first = keyCount;
    if (joined == null) {
      joined = new Rows(groups);
    } else {
      first = joined.join(JoinKind.INNER, PlanBuilder.positions(0, keyCount), groups);
    }
    taken.addAll(calls);
    return joined.at(PlanBuilder.positions(first, PlanBuilder.width(joined.plan())));
  }

  /** The same, for a plan whose other columns are the calls' results. */
  void addResults(List<Integer> calls, Plan groups) {
    List<Expr> columns = add(calls, groups);
    IntStream.range(0, calls.size()).forEach(i -> results.put(calls.get(i), columns.get(i)));
  }

  /** The join, with the remaining calls computed by a plan that the function makes of them. */
  Plan finish(Function<Aggregate, Plan> planner) {
    List<Integer> rest =
        PlanBuilder.positions(0, grouping.calls().size()).stream()
            .filter(call -> !taken.contains(call))
            .toList();
    if (!rest.isEmpty()) {
      addResults(
          rest,
          planner.apply(
              new Aggregate(
                  grouping.input(),
                  grouping.keys(),
                  rest.stream().map(grouping.calls()::get).toList())));
    }
    return joined.plan();
  }

  /** Where a call's result is in the finished join; null if it has none. */
  Expr resultOf(int call) {
    return results.get(call);
  }
}
