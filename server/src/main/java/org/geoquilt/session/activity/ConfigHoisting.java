package org.geoquilt.session.activity;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Values;
import org.geoquilt.runtime.InterruptibleText;

/**
 * Loop-invariant code motion for {@code set_config} and {@code current_setting}. To set one value
 * many times is to set it once, so such a call is made just before its query starts, if any row
 * reaches it, and its result takes its place. The calls are made in their order, and only until the
 * rest can stay where they are.
 */
public final class ConfigHoisting {
  private final Function<Plan, BatchSource> queries;
  private final boolean maySet;

  /** What each parameter was read as, and whether by a call for several rows. */
  private final Map<String, Reading> readings = new HashMap<>();

  private record Reading(Object value, boolean repeats) {}

  /**
   * Without {@code maySet}, no {@code set_config} is moved: a cursor's must wait for its rows to be
   * fetched.
   */
  public ConfigHoisting(Function<Plan, BatchSource> queries, boolean maySet) {
    this.queries = queries;
    this.maySet = maySet;
  }

  /** The plan may still have calls that {@link Callbacks#requireExact} refuses. */
  public Plan apply(Plan given) {
    List<ConfigCall> written = ConfigCall.allIn(given);
    Plan plan = given;
    while (true) {
      List<ConfigCall> calls = ConfigCall.allIn(plan);
      ConfigCall first =
          calls.stream().min(Comparator.comparingLong(ConfigCall::ordinal)).orElse(null);
      if (first == null
          || !canHoist(first, written)
          || (Callbacks.isExact(plan) && calls.stream().noneMatch(ConfigCall::mayRunOnWorkers))) {
        return plan;
      }
      Expr result = new Expr.Constant(make(first), first.call().type());
      plan = PlanBuilder.mapExpressions(plan, value -> replace(value, first.call(), result));
    }
  }

  private boolean canHoist(ConfigCall call, List<ConfigCall> written) {
    if (!call.sets()) {
      return call.isInvariant();
    }
    // What another call on its parameter would see or leave depends on which rows take the branch.
    if (call.inBranch()
        && call.repeats()
        && written.stream()
            .anyMatch(
                other -> other.ordinal() != call.ordinal() && call.mayShareParameter(other))) {
      return false;
    }
    return maySet
        && call.certain()
        && call.conditions().stream().allMatch(Determinism::isDeterministic)
        && (call.isInvariant() || (!call.repeats() && Determinism.isRepeatable(call.rows())));
  }

  /** Null if no row reaches it. */
  private Object make(ConfigCall call) {
    if (call.sets() && call.conditions().stream().anyMatch(rows -> firstRow(rows) == null)) {
      return null;
    }
    Plan source = call.isInvariant() ? Values.ONE_EMPTY_ROW : call.rows();
    Batch arguments = firstRow(new Project(source, call.call().arguments()));
    if (arguments == null) {
      return null;
    }
    List<Expr> values = new ArrayList<>();
    for (Expr argument : call.call().arguments()) {
      values.add(new Expr.Constant(arguments.column(values.size()).get(0), argument.type()));
    }
    Object result =
        ExpressionCompiler.compile(
                new Expr.Call(call.call().function(), values, call.call().type()))
            .evaluate(new Batch(1, List.of()))
            .get(0);
    note(
        call,
        InterruptibleText.toLowerCase(
            String.valueOf(arguments.column(ConfigCall.NAME).get(0)), Locale.ROOT),
        result);
    return result;
  }

  /** With several rows, a read that comes before a change for one comes after it for the next. */
  private void note(ConfigCall call, String name, Object value) {
    Reading read = readings.get(name);
    if (!call.sets()) {
      readings.put(name, new Reading(value, call.repeats() || (read != null && read.repeats)));
    } else if (read != null
        && (read.repeats || call.repeats())
        && !Objects.equals(read.value, value)) {
      throw Callbacks.misplaced();
    }
  }

  private Batch firstRow(Plan plan) {
    try (BatchSource rows = queries.apply(new Limit(plan, 0, 1))) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (batch.size() > 0) {
          return batch.flat();
        }
      }
      return null;
    }
  }

  private static Expr replace(Expr value, Expr.Call made, Expr result) {
    if (!(value instanceof Expr.Call call) || Determinism.canMove(call)) {
      return value;
    }
    return call.equals(made)
        ? result
        : new Expr.Call(
            call.function(),
            call.arguments().stream().map(each -> replace(each, made, result)).toList(),
            call.type());
  }
}
