package org.geoquilt.sql.decorrelation;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.KeyedPlan;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestCount;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;

/**
 * Removal of Apply, by pushing it down through the subquery until it is a plain join: each row of a
 * query is joined with the rows that the subquery gives for it.
 *
 * @param kind INNER or LEFT
 */
public record LateralDecorrelator(JoinKind kind, Plan outer, Correlation correlation) {
  public JoinedSubquery attach(Plan inner) {
    if (kind == JoinKind.LEFT && hasOneRow(inner)) {
      return new LateralDecorrelator(JoinKind.INNER, outer, correlation).attach(inner);
    }
    Optional<FlattenedSubquery> flat = FlattenedSubquery.of(inner);
    if (flat.isPresent()) {
      return join(flat.get());
    }
    return switch (inner) {
      case Project project ->
          WindowedLimit.extendedByTies(project)
              .flatMap(first -> nearest(first, true))
              .orElseGet(() -> attach(project.input()).project(project.expressions(), correlation));
      case Filter filter when kind == JoinKind.INNER || hasAtMostOneRow(filter.input()) ->
          filter(filter);
      case Aggregate aggregate -> new CorrelatedAggregate(this, aggregate).attach();
      case Sort sort -> attach(sort.input());
      case Limit limit when kind == JoinKind.INNER || (limit.offset() == 0 && limit.count() > 0) ->
          WindowedLimit.pushed(limit)
              .filter(pushed -> isNearestSearch(pushed.first()))
              .map(pushed -> attach(pushed.plan()))
              .or(() -> nearest(limit, false))
              .orElseGet(() -> firstRows(limit));
      case Window window when kind == JoinKind.INNER && readsShape(window) -> window(window);
      case Generate generate
          when kind == JoinKind.INNER || (!generate.outer() && hasAtMostOneRow(generate.input())) ->
          generate(generate);
      case Join join when kind == JoinKind.INNER && followsLeft(join) -> chain(join);
      default -> new DependentJoin(this, inner).attach();
    };
  }

  /**
   * Whether a relation's projections should wait until its rows have found matches, as they do in
   * PostgreSQL, because they may fail for the others. Those of shapes cost too much for each pair.
   */
  public static boolean projectsAfterJoin(Plan inner) {
    List<Expr> values = new ArrayList<>();
    for (Plan step = inner; step instanceof Project project; step = project.input()) {
      values.addAll(project.expressions());
    }
    return values.stream().anyMatch(Expressions::mayFail)
        && values.stream().allMatch(Determinism::canMove)
        && values.stream()
            .filter(Expr.Call.class::isInstance)
            .flatMap(ExpressionExtractor::parts)
            .noneMatch(part -> part.type().hasPlace());
  }

  private static boolean hasOneRow(Plan plan) {
    return switch (plan) {
      case Project project -> hasOneRow(project.input());
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Values values -> values.rows().size() == 1;
      default -> false;
    };
  }

  static boolean hasAtMostOneRow(Plan plan) {
    return switch (plan) {
      case Fence _, Project _, Filter _, Sort _ -> hasAtMostOneRow(plan.inputs().getFirst());
      case Limit limit -> limit.count() <= 1;
      default -> hasOneRow(plan);
    };
  }

  private JoinedSubquery join(FlattenedSubquery flat) {
    if (kind == JoinKind.INNER
        && flat.plan() instanceof Values values
        && values.rows().size() == 1
        && values.types().isEmpty()) {
      Plan rows = PlanBuilder.filter(outer, correlation.lift(flat.condition(), List.of()));
      return new JoinedSubquery(rows, correlation.lift(flat.columns(), List.of()), Expr.TRUE);
    }
    Join join = joinOn(kind, markedIfOuter(flat.plan()), flat.condition());
    return JoinedSubquery.ofJoin(kind, join, PlanBuilder.width(join.left()))
        .project(flat.columns(), correlation);
  }

  /** Joins the outer rows, which may gain a column, to an uncorrelated plan. */
  Join joinOn(JoinKind how, Plan right, Expr condition) {
    SampleSeeds.Seeded seeded = SampleSeeds.ofOuter(this, condition);
    return new Join(
        how, seeded.lateral().outer, right, seeded.lateral().overJoin(seeded.condition(), right));
  }

  Plan markedIfOuter(Plan right) {
    return kind == JoinKind.LEFT ? KeyedPlan.marked(right) : right;
  }

  /** An expression of the subquery, over a pair of an outer row and a row of an inner plan. */
  Expr overJoin(Expr expression, Plan right) {
    int width = PlanBuilder.width(outer);
    return correlation.lift(
        expression,
        PlanBuilder.columns(right).stream().map(c -> c.renumber(i -> i + width)).toList());
  }

  private JoinedSubquery filter(Filter filter) {
    JoinedSubquery input = attach(filter.input());
    Expr condition = correlation.lift(filter.condition(), input.columns());
    return kind == JoinKind.LEFT
        ? input.maskedUnless(condition)
        : new JoinedSubquery(
            PlanBuilder.filter(input.plan(), condition), input.columns(), input.marker());
  }

  /** Whether each of its rows comes from a row of its left side. */
  static boolean followsLeft(Join join) {
    return join.kind() != JoinKind.RIGHT && join.kind() != JoinKind.FULL;
  }

  /** Attaches the left side, and then the right as a subquery of both. */
  private JoinedSubquery chain(Join join) {
    JoinedSubquery left = attach(join.left());
    int known = correlation.values().size();
    int width = left.columns().size();
    Correlation wider = correlation.with(PlanBuilder.concat(correlation.values(), left.columns()));
    Expr condition =
        join.condition().renumber(i -> i < 0 ? i : i < width ? -1 - known - i : i - width);
    Plan matches = PlanBuilder.filter(join.right(), condition);
    if (!join.kind().outputsRight()) {
      Plan kept =
          new SubqueryDecorrelator(left.plan(), matches, wider)
              .whereExists(join.kind() == JoinKind.SEMI);
      return new JoinedSubquery(kept, left.columns(), Expr.TRUE);
    }
    JoinedSubquery right = new LateralDecorrelator(join.kind(), left.plan(), wider).attach(matches);
    return new JoinedSubquery(
        right.plan(), PlanBuilder.concat(left.columns(), right.columns()), Expr.TRUE);
  }

  /** In an outer join, the ordinal shows whether there was a value. */
  private JoinedSubquery generate(Generate generate) {
    JoinedSubquery input = attach(generate.input());
    int start = PlanBuilder.width(input.plan());
    boolean pads = kind == JoinKind.LEFT;
    Plan rows =
        new Generate(
            PlanBuilder.append(input.plan(), input.columns()),
            generate.function(),
            PlanBuilder.shift(generate.arguments(), start),
            generate.type(),
            generate.withOrdinality() || pads,
            generate.outer() || pads);
    List<Expr> columns =
        PlanBuilder.columns(rows).subList(start, start + PlanBuilder.width(generate));
    JoinedSubquery values =
        new JoinedSubquery(rows, columns, pads ? PlanBuilder.lastColumn(rows) : Expr.TRUE);
    return values.maskedUnless(values.isPresent());
  }

  /** Shapes are dear to compare and seldom repeat, so a {@link DependentJoin} does not pay. */
  private boolean readsShape(Plan inner) {
    return Determinism.isDeterministic(inner)
        && Correlation.readBy(inner).stream()
            .anyMatch(value -> correlation.values().get(value).type().hasPlace());
  }

  /** Computes the window for each outer row, which it tells from the others by a key. */
  private JoinedSubquery window(Window window) {
    KeyedPlan keyed = KeyedPlan.of(outer);
    JoinedSubquery all =
        new LateralDecorrelator(kind, keyed.plan(), correlation).attach(window.input());
    int start = PlanBuilder.width(all.plan());
    Plan rows = window.within(PlanBuilder.append(all.plan(), all.columns()), keyed.key(), start);
    return new JoinedSubquery(rows, PlanBuilder.columns(window.types(), start), Expr.TRUE);
  }

  private static boolean isNearestSearch(Limit limit) {
    return candidatesOfNearest(limit).isPresent();
  }

  private static Optional<FlattenedSubquery> candidatesOfNearest(Limit limit) {
    if (!(limit.input() instanceof Sort sort)
        || limit.offset() > 0
        || limit.count() == 0
        || limit.count() == Long.MAX_VALUE) {
      return Optional.empty();
    }
    SortKey first = sort.keys().getFirst();
    return FlattenedSubquery.of(new Sort(sort.input(), sort.keys(), Long.MAX_VALUE))
        .filter(
            flat ->
                !first.descending() && !first.nullsFirst() && Determinism.canMove(flat.condition()))
        .filter(flat -> isDistance(flat.columns().get(first.column())));
  }

  private Optional<JoinedSubquery> nearest(Limit limit, boolean withTies) {
    return candidatesOfNearest(limit)
        .map(
            flat ->
                nearest(
                    flat,
                    ((Sort) limit.input()).keys(),
                    new NearestCount(limit.count(), withTies)));
  }

  private JoinedSubquery nearest(FlattenedSubquery flat, List<SortKey> order, NearestCount count) {
    Plan right = markedIfOuter(flat.plan());
    List<Expr> columns = flat.columns().stream().map(column -> overJoin(column, right)).toList();
    List<NearestJoin.TieBreak> tieBreaks =
        order.stream()
            .skip(1)
            .map(
                k ->
                    new NearestJoin.TieBreak(
                        columns.get(k.column()), k.descending(), k.nullsFirst()))
            .toList();
    Expr distance = columns.get(order.getFirst().column());
    Plan join =
        new NearestJoin(
            kind, outer, right, overJoin(flat.condition(), right), distance, tieBreaks, count);
    return JoinedSubquery.ofJoin(kind, join, PlanBuilder.width(outer))
        .project(flat.columns(), correlation);
  }

  private static boolean isDistance(Expr key) {
    return key instanceof Expr.Call call
        && DistanceFunction.of(call) != null
        && call.arguments().stream().limit(2).filter(Correlation::readsOnlyOuter).count() == 1
        && call.arguments().stream().filter(Correlation::readsOuter).count() == 1;
  }

  /** Numbers the matches of each outer row, and keeps those within the limit. */
  private JoinedSubquery firstRows(Limit limit) {
    KeyedPlan keyed = KeyedPlan.of(outer);
    List<SortKey> keys = limit.input() instanceof Sort sort ? sort.keys() : List.of();
    long last = LongMath.saturatedAdd(limit.offset(), limit.count());
    LateralDecorrelator each = new LateralDecorrelator(kind, keyed.plan(), correlation);
    JoinedSubquery all =
        each.nearest(new Limit(limit.input(), 0, last), false)
            .orElseGet(() -> each.attach(limit.input()));
    List<SortKey> order = PlanBuilder.shiftOrder(keys, PlanBuilder.width(all.plan()));
    Plan numbered =
        PlanBuilder.numbered(PlanBuilder.append(all.plan(), all.columns()), keyed.key(), order);
    Expr place = PlanBuilder.lastColumn(numbered);
    Expr within =
        Expressions.call(
            "and",
            Expressions.call(">", place, PlanBuilder.bigint(limit.offset())),
            Expressions.call("<=", place, PlanBuilder.bigint(last)));
    return new JoinedSubquery(new Filter(numbered, within), all.columns(), all.marker());
  }
}
