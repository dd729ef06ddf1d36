package org.geoquilt.optimizer.holistic;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Window;

/**
 * Applies this package's rewrites to a plan whose joins are already ordered. Hulls and group limits
 * always pay. The others read their input more than once, so they wait for large tables.
 *
 * @param mostValues of one group that one node should be given
 * @param countedLocally whether, over some input, a call sends few of its values anyway
 */
public record HolisticRewrites(
    CardinalityEstimator estimates,
    long mostValues,
    BiPredicate<Plan, AggregateCall> countedLocally) {
  /** Uniting a shape costs at least as much as counting so many values. */
  private static final int VALUES_PER_SHAPE = 64;

  /** The shapes that one node would unite by itself fill so many cells of a union's first grid. */
  private static final double CELLS_PER_NODE = 4;

  /** One histogram narrows at least so many values down to one. */
  private static final double NARROWING = 256;

  /** Once the first pass is paid for, groups that are so many times smaller gain from it too. */
  private static final int NARROWED_SOONER = 32;

  /** Below this share of a table's rows, guesses say too little to give up the one-step plan. */
  private static final double UNSELECTIVE = 0.05;

  public Plan rewrite(Plan plan) {
    Optional<AggregateUses> uses = AggregateUses.of(plan);
    if (uses.isPresent()) {
      AggregateUses hulls = HullPushdown.rewrite(uses.get(), estimates);
      Plan input = hulls.grouping().input();
      return ofShapes(
          isLarge(input, mostValues / VALUES_PER_SHAPE)
              ? CollectionTotals.rewrite(hulls, estimates)
              : hulls);
    }
    return switch (plan.mapInputs(this::rewrite)) {
      case Filter filter -> GroupLimitPushdown.rewrite(filter);
      case Aggregate grouping -> ofValues(grouping);
      case Window window -> ofWindow(window);
      case Plan other -> other;
    };
  }

  private Plan ofShapes(AggregateUses given) {
    Aggregate grouping = (Aggregate) given.grouping().mapInputs(this::rewrite);
    AggregateUses uses = new AggregateUses(grouping, given.condition(), given.columns());
    Plan partitioned =
        isLarge(grouping.input(), mostValues / VALUES_PER_SHAPE) && mayHaveFewGroups(grouping)
            ? PartitionedUnion.rewrite(
                uses,
                estimates.largestTable(grouping.input()),
                Math.max(1, (double) mostValues / VALUES_PER_SHAPE / CELLS_PER_NODE),
                this::ofValues)
            : null;
    return partitioned != null ? partitioned : uses.over(ofValues(grouping), Map.of());
  }

  private Plan ofValues(Aggregate grouping) {
    Map<Object, List<Integer>> kinds = new LinkedHashMap<>();
    for (int call : callsOfManyValues(grouping, GroupingByValue::canCompute)) {
      kinds
          .computeIfAbsent(
              GroupingByValue.kindOf(grouping.calls().get(call)), _ -> new ArrayList<>())
          .add(call);
    }
    Plan input = grouping.input();
    if (isSelective(input) || !mayHaveFewGroups(grouping)) {
      return grouping;
    } else if (kinds.isEmpty()) {
      return ofPercentiles(grouping);
    }
    // These need no pass of their own.
    IntStream.range(0, grouping.calls().size())
        .filter(call -> GroupingByValue.canCarry(grouping.calls().get(call)))
        .forEach(
            kinds.values().stream()
                    .filter(calls -> grouping.calls().get(calls.getFirst()).distinct())
                    .findFirst()
                    .orElseGet(ArrayList::new)
                ::add);
    AggregateSplit split = new AggregateSplit(grouping);
    for (List<Integer> calls : kinds.values()) {
      split.addResults(
          calls,
          GroupingByValue.rewrite(
              new Aggregate(
                  input, grouping.keys(), calls.stream().map(grouping.calls()::get).toList())));
    }
    Plan joined = split.finish(this::ofPercentiles);
    List<Expr> results =
        IntStream.range(0, grouping.calls().size()).mapToObj(split::resultOf).toList();
    return ColumnPruning.apply(
        PlanBuilder.project(
            joined,
            PlanBuilder.concat(
                PlanBuilder.columns(joined).subList(0, grouping.keys().size()), results)));
  }

  private Plan ofPercentiles(Aggregate grouping) {
    List<Integer> calls =
        callsOfManyValues(grouping, call -> PercentileNarrowing.canNarrow(call, grouping.input()));
    if (calls.isEmpty()) {
      return grouping;
    }
    int passes = estimates.largestTable(grouping.input()) > NARROWING * mostValues ? 2 : 1;
    return ColumnPruning.apply(
        PercentileNarrowing.rewrite(grouping, calls, passes, mostValues / NARROWED_SOONER));
  }

  /** The positions of the calls of some kind whose argument may have more values than fit. */
  private List<Integer> callsOfManyValues(Aggregate grouping, Predicate<AggregateCall> kind) {
    List<Integer> calls = new ArrayList<>();
    for (int i = 0; i < grouping.calls().size(); i++) {
      AggregateCall call = grouping.calls().get(i);
      if (kind.test(call)
          && !ColumnFacts.hasFewValues(
              grouping.input(), call.arguments().getFirst(), mostValues, estimates)
          && isLarge(grouping.input(), mostValues)
          && !countedLocally.test(grouping.input(), call)) {
        calls.add(i);
      }
    }
    return calls;
  }

  private Plan ofWindow(Window window) {
    AggregateCall call = window.calls().getFirst().function();
    return window.calls().size() == 1
            && call.function().equals("st_clusterdbscan")
            && isLarge(window.input(), mostValues)
            && !fitsOneNode(window.input())
            && ColumnFacts.arePoints(window.input(), call.arguments().getFirst(), estimates)
        ? ColumnPruning.apply(PartitionedDbscan.rewrite(window))
        : window;
  }

  /** Statistics may be out of date, so the table must not be vastly larger either. */
  private boolean fitsOneNode(Plan input) {
    return estimates.rowsByStatistics(input) <= mostValues
        && estimates.largestTable(input) <= NARROWING * mostValues;
  }

  private boolean isSelective(Plan input) {
    return estimates.rows(input)
        < Math.min(UNSELECTIVE * estimates.largestTable(input), NARROWING * mostValues);
  }

  private static boolean mayHaveFewGroups(Aggregate grouping) {
    return grouping.keys().stream()
        .noneMatch(key -> ColumnFacts.isIdentifier(grouping.input(), key));
  }

  /** Whether a plan may have more than so many rows, and can be read more than once. */
  private boolean isLarge(Plan input, long rows) {
    return estimates.largestTable(input) > rows && Determinism.isRepeatable(input);
  }
}
