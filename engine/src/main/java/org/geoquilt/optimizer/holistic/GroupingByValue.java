package org.geoquilt.optimizer.holistic;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;

/**
 * Two-level aggregation, for DISTINCT and the mode of values that hardly repeat. One group's set of
 * values can be neither spilled nor divided among workers, but a grouping by those values can.
 */
final class GroupingByValue {
  private GroupingByValue() {}

  static boolean canCompute(AggregateCall call) {
    return call.function().equals("mode")
        || (call.distinct()
            && call.order().isEmpty()
            && Set.of("count", "sum", "avg").contains(call.function()));
  }

  /** Calls that agree in this can share a grouping. */
  static Object kindOf(AggregateCall call) {
    return List.of(call.arguments(), call.filter(), call.order());
  }

  /** Whether a call can be computed for each value of a DISTINCT call, and then added up. */
  static boolean canCarry(AggregateCall call) {
    return !call.distinct()
        && call.order().isEmpty()
        && switch (call.function()) {
          case "count", "min", "max", "bool_and", "bool_or" -> true;
          // A sum of rounded sums would be another number.
          case "sum" -> call.type().storage() != Type.Storage.DOUBLE;
          default -> false;
        };
  }

  /** The rows of a grouping whose calls are all of one kind, and then some that can be carried. */
  static Plan rewrite(Aggregate grouping) {
    AggregateCall first = grouping.calls().getFirst();
    Rows rows = new Rows(grouping.input());
    int given = first.arguments().getFirst();
    int argument =
        first.filter() < 0 ? given : rows.add("case", rows.at(first.filter()), rows.at(given));
    boolean isMode = first.function().equals("mode");
    List<AggregateCall> carried =
        grouping.calls().stream().filter(GroupingByValue::canCarry).toList();
    Plan values =
        byValue(
            rows,
            grouping.keys(),
            argument,
            isMode ? List.of(rows.call("count", argument, -1)) : carried);
    int value = grouping.keys().size();
    List<Integer> keys = PlanBuilder.positions(0, value);
    Plan wanted = isMode ? commonest(values, keys, first.order().getFirst().on(value)) : values;
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : grouping.calls()) {
      boolean isCarried = canCarry(call);
      String function =
          isCarried && call.function().equals("count")
              ? AggregateCall.WEIGHTED_COUNT
              : call.function();
      calls.add(
          PlanBuilder.call(
              function, call.type(), isCarried ? value + 1 + carried.indexOf(call) : value));
    }
    return new Aggregate(wanted, keys, calls);
  }

  /**
   * The keys, the value and the calls' results. A group shows all its keys as one row spells them,
   * so the value's own first {@link Spelling} is found by {@code max} if the others may vary too.
   */
  private static Plan byValue(Rows rows, List<Integer> keys, int value, List<AggregateCall> calls) {
    List<Integer> all = PlanBuilder.concat(keys, List.of(value));
    if (!Spelling.varies(rows.at(value).type())
        || keys.stream().noneMatch(key -> Spelling.varies(rows.at(key).type()))) {
      return rows.groupBy(all, calls).plan();
    }
    AggregateCall spelt = PlanBuilder.call("max", rows.at(value).type(), value);
    int last = all.size() + calls.size();
    List<Integer> columns = new ArrayList<>(PlanBuilder.positions(0, last));
    columns.set(keys.size(), last);
    return rows.groupBy(all, PlanBuilder.concat(calls, List.of(spelt))).select(columns);
  }

  private static Plan commonest(Plan counts, List<Integer> keys, SortKey value) {
    List<SortKey> byCount = List.of(new SortKey(value.column() + 1, true, false));
    Plan numbered = PlanBuilder.numbered(counts, keys, byCount, List.of(value));
    return GroupLimitPushdown.rewrite(
        new Filter(
            numbered,
            Expressions.call("=", PlanBuilder.lastColumn(numbered), PlanBuilder.bigint(1))));
  }
}
