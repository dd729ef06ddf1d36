package org.geoquilt.sql.decorrelation;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;

/**
 * Unnesting of a subquery in an expression over the rows of an outer plan. As a condition of its
 * own it is a semi-join or an anti-join; anywhere else its value is attached to each outer row.
 *
 * <p>A comparison is an expression over the subquery's columns and the captured values.
 */
public record SubqueryDecorrelator(Plan outer, Plan inner, Correlation correlation) {
  /** The outer rows for which EXISTS is true, or for which it is false. */
  public Plan whereExists(boolean exists) {
    JoinKind kind = exists ? JoinKind.SEMI : JoinKind.ANTI;
    Plan rows = existence(inner);
    Optional<FlattenedSubquery> flat = FlattenedSubquery.of(rows);
    if (flat.isPresent()) {
      boolean anyRow = flat.get().condition().equals(Expr.TRUE);
      Plan right = anyRow ? new Limit(flat.get().plan(), 0, 1) : flat.get().plan();
      return PlanBuilder.project(
          lateral().joinOn(kind, right, flat.get().condition()), PlanBuilder.columns(outer));
    }
    if (LateralDecorrelator.hasAtMostOneRow(rows)) {
      JoinedSubquery row = lateral().attach(rows);
      return PlanBuilder.filter(
          row.plan(), exists ? row.isPresent() : Expressions.call("not", row.isPresent()));
    }
    if (rows instanceof Filter filter && filter.input() instanceof Aggregate) {
      JoinedSubquery found = exists();
      Expr value = found.columns().getFirst();
      return PlanBuilder.filter(found.plan(), exists ? value : Expressions.call("not", value));
    }
    return new DependentJoin(lateral(), rows).filter(kind);
  }

  /** The outer rows for which the comparison is true for some row. */
  public Plan whereAny(Expr comparison) {
    return over(outer, new Filter(inner, comparison)).whereExists(true);
  }

  /** The outer rows for which the comparison is false for every row, as NOT IN asks. */
  public Plan whereNone(Expr comparison) {
    if (!isUncorrelatedEquality(comparison)) {
      return over(outer, notFalse(comparison)).whereExists(false);
    }
    // Apart from the NULLs this is an equi-join, and they are decided by two counts.
    Plan unequal = over(outer, new Filter(inner, comparison)).whereExists(false);
    Plan counts = counts(side(comparison, 1));
    Expr unknown = isUnknown(side(comparison, 0), PlanBuilder.columns(counts));
    return over(unequal, new Filter(counts, unknown)).whereExists(false);
  }

  public JoinedSubquery exists() {
    Plan rows = existence(inner);
    Plan some = Correlation.isCorrelated(rows) ? rows : new Limit(rows, 0, 1);
    Plan count = new Aggregate(some, List.of(), List.of(PlanBuilder.call("count", Type.BIGINT)));
    return value(count, isPositive(PlanBuilder.lastColumn(count)));
  }

  /** True if the comparison is true for some row; else NULL if it is for some row; else false. */
  public JoinedSubquery any(Expr comparison) {
    if (isUncorrelatedEquality(comparison)) {
      return anyEqual(side(comparison, 0), side(comparison, 1));
    }
    Plan counts = over(outer, notFalse(comparison)).counts(comparison);
    List<Expr> columns = PlanBuilder.columns(counts);
    return value(counts, verdict(isPositive(columns.get(1)), isPositive(columns.get(0))));
  }

  private JoinedSubquery anyEqual(Expr sought, Expr offered) {
    Plan distinct = new Aggregate(new Project(inner, List.of(offered)), List.of(0), List.of());
    Expr equal = Expressions.call("=", sought, PlanBuilder.lastColumn(distinct));
    JoinedSubquery match = lateral().attach(new Filter(distinct, equal));
    Plan counts = counts(offered);
    JoinedSubquery unknown =
        over(match.plan(), inner).value(counts, isUnknown(sought, PlanBuilder.columns(counts)));
    Expr found = Expressions.call("is_not_null", match.columns().getFirst());
    return new JoinedSubquery(
        unknown.plan(), List.of(verdict(found, unknown.columns().getFirst())), Expr.TRUE);
  }

  public JoinedSubquery scalar() {
    if (LateralDecorrelator.hasAtMostOneRow(inner)) {
      return lateral().attach(inner);
    }
    // The count is checked where the value is used, which an untaken branch of a CASE is not.
    AggregateCall any = PlanBuilder.call("any_value", inner.types().getFirst(), 0);
    Plan summary =
        new Aggregate(inner, List.of(), List.of(any, PlanBuilder.call("count", Type.BIGINT)));
    List<Expr> columns = PlanBuilder.columns(summary);
    Expr single = Expressions.call("is_single_row", columns.getLast());
    return value(summary, Expressions.call("case", single, columns.getFirst()));
  }

  /** The values of the first column, in an order by any of the columns. */
  public JoinedSubquery array(List<SortKey> order) {
    Type type = inner.types().getFirst().array();

    AggregateCall all = new AggregateCall("array_agg", List.of(0), false, -1, order, type);
    Plan array = new Aggregate(inner, List.of(), List.of(all));
    Expr empty = new Expr.Constant(List.of(), type);
    return value(array, Expressions.call("coalesce", PlanBuilder.lastColumn(array), empty));
  }

  /** A plan that has a row exactly if this one has. */
  private static Plan existence(Plan plan) {
    boolean keepsSomeRow =
        switch (plan) {
          case Project _, Sort _, Window _ -> true;
          case Join join -> join.kind() == JoinKind.LEFT;
          case Limit limit -> limit.offset() == 0 && limit.count() > 0;
          case Aggregate aggregate -> !aggregate.keys().isEmpty();
          default -> false;
        };
    return keepsSomeRow ? existence(plan.inputs().getFirst()) : plan;
  }

  /** The plans for this run the subquery twice, so it must not call a function like random(). */
  private boolean isUncorrelatedEquality(Expr comparison) {
    return !Correlation.isCorrelated(inner)
        && Determinism.isDeterministic(inner)
        && comparison instanceof Expr.Call call
        && call.function().equals("=");
  }

  private static Expr side(Expr comparison, int side) {
    return ((Expr.Call) comparison).arguments().get(side);
  }

  private Plan notFalse(Expr comparison) {
    return new Filter(inner, Expressions.call("is_not_false", comparison));
  }

  /** One row: how many rows there are, and in how many the value is not NULL. */
  private Plan counts(Expr value) {
    return new Aggregate(
        new Project(inner, List.of(value)),
        List.of(),
        List.of(PlanBuilder.call("count", Type.BIGINT), PlanBuilder.call("count", Type.BIGINT, 0)));
  }

  /** Whether comparing a value with those that were counted gives NULL for some of them. */
  private static Expr isUnknown(Expr sought, List<Expr> counts) {
    Expr someNull = Expressions.call(">", counts.get(0), counts.get(1));
    return Expressions.call(
        "and",
        isPositive(counts.get(0)),
        Expressions.call("or", Expressions.call("is_null", sought), someNull));
  }

  private static Expr verdict(Expr found, Expr unknown) {
    Expr maybe = Expressions.call("and", unknown, new Expr.Constant(null, Type.BOOLEAN));
    return Expressions.call("or", found, maybe);
  }

  private static Expr isPositive(Expr count) {
    return Expressions.call(">", count, PlanBuilder.bigint(0));
  }

  private JoinedSubquery value(Plan oneRow, Expr value) {
    return lateral().attach(oneRow).project(List.of(value), correlation);
  }

  private SubqueryDecorrelator over(Plan newOuter, Plan newInner) {
    return new SubqueryDecorrelator(newOuter, newInner, correlation);
  }

  private LateralDecorrelator lateral() {
    return new LateralDecorrelator(JoinKind.LEFT, outer, correlation);
  }
}
