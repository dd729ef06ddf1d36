package org.geoquilt.sql.decorrelation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.DeferredErrors;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.KeyedPlan;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;

/**
 * Decorrelation of an aggregate, by grouping before the join where the correlation is by
 * equalities, and otherwise after it. Without GROUP BY it has a row even where nothing matches,
 * which avoids the COUNT bug.
 */
record CorrelatedAggregate(LateralDecorrelator lateral, Aggregate aggregate) {

  JoinedSubquery attach() {
    return groupThenJoin().orElseGet(this::joinThenGroup);
  }

  /**
   * If the correlation is only by equalities, each value is aggregated once. Joining first would
   * pair every outer row with every inner row of the same value.
   */
  private Optional<JoinedSubquery> groupThenJoin() {
    return FlattenedSubquery.of(aggregate.input())
        .filter(_ -> aggregate.keys().isEmpty())
        .filter(flat -> flat.columns().stream().noneMatch(Correlation::readsOuter))
        .filter(flat -> flat.condition().conjuncts().stream().allMatch(t -> innerSide(t) >= 0))
        .filter(
            flat ->
                !flat.condition().conjuncts().isEmpty() && Determinism.canMove(flat.condition()))
        .map(this::groupThenJoin);
  }

  /** Some groups are nobody's, so a group's error is raised only by a row that joins it. */
  private JoinedSubquery groupThenJoin(FlattenedSubquery flat) {
    List<Expr> columns = new ArrayList<>(flat.columns());
    List<Expr> errors =
        columns.stream().filter(Expressions::mayFail).map(DeferredErrors::errorOf).toList();
    columns.replaceAll(value -> Expressions.mayFail(value) ? DeferredErrors.valueOf(value) : value);
    List<Expr> equalities = new ArrayList<>();
    for (Expr term : flat.condition().conjuncts()) {
      List<Expr> sides = ((Expr.Call) term).arguments();
      Expr inner = sides.get(innerSide(term));
      columns.add(inner);
      Expr key = new Expr.Input(equalities.size(), inner.type());
      equalities.add(Expressions.call("=", sides.get(1 - innerSide(term)), key));
    }
    List<Integer> keys = PlanBuilder.positions(flat.columns().size(), columns.size());
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    if (!errors.isEmpty()) {
      calls.add(PlanBuilder.call("min", Type.TEXT, columns.size()));
      columns.add(errors.size() == 1 ? errors.getFirst() : Expressions.call("coalesce", errors));
    }
    Plan groups = new Aggregate(new Project(flat.plan(), columns), keys, calls);
    Expr condition = lateral.overJoin(Expr.and(equalities), groups);
    Plan join = new Join(JoinKind.LEFT, lateral.outer(), groups, condition);
    List<Expr> results = new ArrayList<>();
    int next = PlanBuilder.width(lateral.outer()) + keys.size();
    for (AggregateCall call : aggregate.calls()) {
      Expr result = new Expr.Input(next++, call.type());
      boolean counts = call.function().equals("count");
      results.add(counts ? Expressions.call("coalesce", result, PlanBuilder.bigint(0)) : result);
    }
    if (!errors.isEmpty()) {
      results.replaceAll(result -> DeferredErrors.unless(PlanBuilder.lastColumn(join), result));
    }
    return new JoinedSubquery(join, results, Expr.TRUE);
  }

  /** Which argument of {@code inner = outer} is the inner one; -1 for any other condition. */
  private static int innerSide(Expr term) {
    if (term instanceof Expr.Call call && call.function().equals("=")) {
      for (int side = 0; side < 2; side++) {
        Expr inner = call.arguments().get(side);
        if (!Correlation.readsOuter(inner)
            && !inner.type().isSpatial()
            && Correlation.readsOnlyOuter(call.arguments().get(1 - side))) {
          return side;
        }
      }
    }
    return -1;
  }

  /** The groups are: outer key, the aggregate's keys, outer columns, its calls, and matches. */
  private JoinedSubquery joinThenGroup() {
    KeyedPlan outer = KeyedPlan.of(lateral.outer());
    boolean grouped = !aggregate.keys().isEmpty();
    JoinKind kind = grouped ? lateral.kind() : JoinKind.LEFT;
    LateralDecorrelator join = new LateralDecorrelator(kind, outer.plan(), lateral.correlation());
    JoinedSubquery pairs =
        grouped ? join.attach(aggregate.input()) : pairs(join, aggregate.input());
    int start = PlanBuilder.width(pairs.plan());
    List<Expr> inner =
        PlanBuilder.concat(pairs.columns(), List.of(pairs.marker(), pairs.isPresent()));
    int marker = start + pairs.columns().size();

    List<Integer> keys =
        PlanBuilder.concat(outer.key(), PlanBuilder.shift(aggregate.keys(), start));
    List<AggregateCall> calls = new ArrayList<>();
    for (Type type : lateral.outer().types()) {
      calls.add(PlanBuilder.call("any_value", type, calls.size()));
    }
    int outerEnd = keys.size() + calls.size();
    aggregate.calls().forEach(call -> calls.add(overPairs(call, start, marker)));
    calls.add(PlanBuilder.call("count", Type.BIGINT, marker));
    Plan groups = new Aggregate(PlanBuilder.append(pairs.plan(), inner), keys, calls);

    List<Expr> all = PlanBuilder.columns(groups);
    List<Expr> reordered = new ArrayList<>(all.subList(keys.size(), outerEnd));
    reordered.addAll(all.subList(outer.key().size(), keys.size()));
    reordered.addAll(all.subList(outerEnd, all.size()));
    Plan rows = new Project(groups, reordered);
    List<Expr> columns =
        PlanBuilder.columns(rows).subList(PlanBuilder.width(lateral.outer()), reordered.size() - 1);
    JoinedSubquery attached = new JoinedSubquery(rows, columns, Expr.TRUE);
    return grouped && kind == JoinKind.LEFT
        ? attached.maskedUnless(
            Expressions.call(">", PlanBuilder.lastColumn(rows), PlanBuilder.bigint(0)))
        : attached;
  }

  /**
   * Without GROUP BY, any number of rows of NULLs does no harm, so a filter may just make them.
   * With it they would form a group.
   */
  private static JoinedSubquery pairs(LateralDecorrelator join, Plan inner) {
    if (FlattenedSubquery.of(inner).isPresent()) {
      return join.attach(inner);
    }
    return switch (inner) {
      case Project project ->
          pairs(join, project.input()).project(project.expressions(), join.correlation());
      case Filter filter -> {
        JoinedSubquery all = pairs(join, filter.input());
        yield all.maskedUnless(join.correlation().lift(filter.condition(), all.columns()));
      }
      default -> join.attach(inner);
    };
  }

  /** The call, made blind to the row of NULLs that stands for no match. */
  private static AggregateCall overPairs(AggregateCall call, int start, int marker) {
    AggregateCall moved = PlanBuilder.shift(call, start);
    int present = call.function().equals("array_agg") ? marker + 1 : -1;
    return new AggregateCall(
        call.function(),
        call.arguments().isEmpty() ? List.of(marker) : moved.arguments(),
        call.distinct(),
        call.filter() < 0 ? present : moved.filter(),
        moved.order(),
        call.type());
  }
}
