package org.geoquilt.optimizer.holistic;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Selection by histograms, for exact percentiles of values that hardly repeat. A first pass finds,
 * for each large group, a narrow interval that holds the wanted ranks. Clamping the values to that
 * interval changes no rank inside it, and leaves the grouping few distinct values to count. A
 * further pass narrows the interval again.
 */
final class PercentileNarrowing {
  private PercentileNarrowing() {}

  /** Whether the call is one percentile of numbers or times. */
  static boolean canNarrow(AggregateCall call, Plan input) {
    return call.function().startsWith("percentile_")
        && call.type().element() == null
        && input.types().get(call.arguments().getFirst()).storage() != Type.Storage.OBJECT;
  }

  /** The same groups. Those of no more than {@code mostRows} rows are left as they are. */
  static Aggregate rewrite(Aggregate grouping, List<Integer> calls, int passes, long mostRows) {
    Plan bounds = bounds(grouping, calls, mostRows);
    for (int pass = 1; pass < passes; pass++) {
      bounds = bounds(clamped(grouping, calls, bounds), calls, mostRows);
    }
    return clamped(grouping, calls, bounds);
  }

  /** The keys of each large group, and then an interval for each call. */
  private static Plan bounds(Aggregate grouping, List<Integer> calls, long mostRows) {
    List<AggregateCall> wanted = new ArrayList<>();
    for (int position : calls) {
      AggregateCall call = grouping.calls().get(position);
      wanted.add(
          new AggregateCall(
              AggregateCall.PERCENTILE_BOUNDS,
              call.arguments(),
              false,
              call.filter(),
              call.order(),
              call.type().array()));
    }
    wanted.add(PlanBuilder.call("count", Type.BIGINT));
    int keyCount = grouping.keys().size();
    Rows groups = new Rows(grouping.input()).groupBy(grouping.keys(), wanted);
    groups.filter(
        Expressions.call(">", groups.at(keyCount + calls.size()), PlanBuilder.bigint(mostRows)));
    List<Integer> columns = new ArrayList<>(PlanBuilder.positions(0, keyCount));
    for (int i = 0; i < 2 * calls.size(); i++) {
      columns.add(
          groups.add(
              "subscript",
              groups.at(keyCount + i / 2),
              new Expr.Constant(i % 2 + 1L, Type.INTEGER)));
    }
    return groups.select(columns);
  }

  /** Of 0 and -0 a group shows the first, so a value that is clamped to 0 would hide a true -0. */
  private static Expr withNegativeZero(Expr bound) {
    return bound.type().storage() == Type.Storage.DOUBLE
        ? Expressions.call("-", Expressions.call("-", new Expr.Constant(0.0, bound.type()), bound))
        : bound;
  }

  private static Aggregate clamped(Aggregate grouping, List<Integer> calls, Plan bounds) {
    Rows rows = new Rows(grouping.input());
    int first = rows.join(JoinKind.LEFT, grouping.keys(), bounds);
    List<AggregateCall> all = new ArrayList<>(grouping.calls());
    for (int i = 0; i < calls.size(); i++) {
      AggregateCall call = all.get(calls.get(i));
      Expr value = rows.at(call.arguments().getFirst());
      Expr least = withNegativeZero(rows.at(first + 2 * i));
      Expr greatest = withNegativeZero(rows.at(first + 2 * i + 1));
      int within =
          rows.add(
              "case",
              Expressions.call("<", value, least),
              least,
              Expressions.call(">", value, greatest),
              greatest,
              value);
      all.set(
          calls.get(i),
          new AggregateCall(
              call.function(),
              List.of(within, call.arguments().get(1)),
              false,
              call.filter(),
              call.order().stream().map(key -> key.on(within)).toList(),
              call.type()));
    }
    return new Aggregate(rows.plan(), grouping.keys(), all);
  }
}
