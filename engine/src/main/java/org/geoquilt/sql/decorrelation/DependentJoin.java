package org.geoquilt.sql.decorrelation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Window;

/**
 * Elimination of a dependent join by its domain, after Neumann and Kemper, "Unnesting Arbitrary
 * Queries" (2015): the subquery is evaluated for the set of distinct captured values, and joined
 * back on those. It is the last resort, since the enclosing query runs more than once.
 */
final class DependentJoin {
  private final LateralDecorrelator original;
  private final Plan inner;
  private final List<Expr> values;
  private final int width;

  /** Joins a subquery to the distinct values. */
  private final LateralDecorrelator domain;

  DependentJoin(LateralDecorrelator original, Plan inner) {
    this.original = original;
    this.inner = inner;
    List<Integer> read = Correlation.readBy(inner);
    List<Expr> given = read.stream().map(original.correlation().values()::get).toList();
    values =
        Stream.concat(
                given.stream().map(DependentJoin::asKey),
                given.stream().flatMap(DependentJoin::furtherKey))
            .toList();
    width = values.size();
    Plan source = source(PlanLimits.checked(original.outer()), values);
    if (!Determinism.isDeterministic(inner) || !Determinism.isDeterministic(source)) {
      throw SqlException.unsupported("this kind of correlated subquery beside random()");
    }
    if (!original.correlation().repeatable() && !Determinism.isRepeatable(source)) {
      throw new UnrepeatableOuterException();
    }
    Plan distinct = new Aggregate(source, PlanBuilder.positions(0, width), List.of());
    List<Expr> captured = new ArrayList<>(original.correlation().values());
    for (int i = 0; i < read.size(); i++) {
      Type type = captured.get(read.get(i)).type();
      captured.set(read.get(i), Expressions.cast(new Expr.Input(i, values.get(i).type()), type));
    }
    domain =
        new LateralDecorrelator(JoinKind.INNER, distinct, original.correlation().with(captured));
  }

  /**
   * The values, from below the steps that only add other columns, such as earlier subqueries, and
   * from below a limit, whose keys may be drawn by chance.
   */
  private static Plan source(Plan plan, List<Expr> values) {
    if (plan instanceof Project(Plan input, List<Expr> columns)) {
      return source(
          input, values.stream().map(value -> FlattenedSubquery.inline(value, columns)).toList());
    }
    boolean addsColumns =
        plan instanceof Window || (plan instanceof Join join && join.kind() == JoinKind.LEFT);
    if (addsColumns || plan instanceof Limit || plan instanceof Sort) {
      Plan input = plan.inputs().getFirst();
      if (values.stream()
          .flatMap(Correlation::indexes)
          .allMatch(index -> index < PlanBuilder.width(input))) {
        return source(input, values);
      }
    }
    return new Project(repeatable(plan), values);
  }

  /**
   * At least the rows of the enclosing query, however often that is run. Which rows a limit or
   * chance keeps may differ from run to run, and surplus values do no harm.
   */
  private static Plan repeatable(Plan plan) {
    return switch (plan) {
      case Limit _, Sort _ -> repeatable(plan.inputs().getFirst());
      case Fence _, Project _, Union _ -> plan.mapInputs(DependentJoin::repeatable);
      case Filter filter ->
          PlanBuilder.filter(repeatable(filter.input()), certain(filter.condition()));
      case Join(JoinKind kind, Plan left, Plan right, Expr on) when kind == JoinKind.INNER ->
          new Join(kind, repeatable(left), repeatable(right), certain(on));
      case Join join when LateralDecorrelator.followsLeft(join) ->
          new Join(join.kind(), repeatable(join.left()), join.right(), join.condition());
      default -> plan;
    };
  }

  private static Expr certain(Expr condition) {
    return Expr.and(condition.conjuncts().stream().filter(Determinism::canMove).toList());
  }

  JoinedSubquery attach() {
    Plan right = original.markedIfOuter(evaluated());
    int start = PlanBuilder.width(original.outer());
    Plan join = new Join(original.kind(), original.outer(), right, sameValues(values, start));
    JoinedSubquery all = JoinedSubquery.ofJoin(original.kind(), join, start + width);
    return new JoinedSubquery(
        join, all.columns().subList(0, PlanBuilder.width(inner)), all.marker());
  }

  /** The outer rows for which the subquery has a row, or has none. */
  Plan filter(JoinKind semiOrAnti) {
    Expr condition = sameValues(values, PlanBuilder.width(original.outer()));
    return new Join(semiOrAnti, original.outer(), evaluated(inner), condition);
  }

  private Plan evaluated() {
    return switch (inner) {
      case Filter _, Limit _, Generate _ -> evaluated(inner);
      case Union union -> union.mapInputs(this::evaluated);
      case Join join -> LateralDecorrelator.followsLeft(join) ? evaluated(join) : outerJoin(join);
      case Window window ->
          window.within(evaluated(window.input()), PlanBuilder.positions(0, width), width);
      default -> throw SqlException.unsupported("this kind of correlated subquery");
    };
  }

  /** The captured values, then the plan's columns. */
  private Plan evaluated(Plan plan) {
    return domain.attach(plan).beside(width);
  }

  /** A RIGHT or FULL join, whose sides are both evaluated for every value. */
  private Plan outerJoin(Join join) {
    Plan left = evaluated(join.left());
    Plan right = evaluated(join.right());
    int start = PlanBuilder.width(left);
    List<Expr> pair = PlanBuilder.columns(new Join(JoinKind.INNER, left, right, Expr.TRUE));
    List<Expr> columns =
        PlanBuilder.concat(pair.subList(width, start), pair.subList(start + width, pair.size()));
    Expr condition =
        Expr.and(
            List.of(
                sameValues(pair.subList(0, width), start),
                domain.correlation().lift(join.condition(), columns)));
    Plan joined = new Join(join.kind(), left, right, condition);

    List<Expr> either =
        PlanBuilder.positions(0, width).stream()
            .map(i -> Expressions.call("coalesce", pair.get(i), pair.get(start + i)))
            .toList();
    return new Project(joined, PlanBuilder.concat(either, columns));
  }

  /**
   * As text where equality is too coarse, or lacking: a subquery can tell 0 from -0, 1.0 from 1.00,
   * and a month from 30 days.
   */
  private static Expr asKey(Expr value) {
    return switch (Objects.requireNonNullElse(value.type().element(), value.type())) {
      case REAL, DOUBLE, NUMERIC, INTERVAL, JSON, JSONB, XML -> Expressions.cast(value, Type.TEXT);
      default -> value;
    };
  }

  /**
   * The text of a value that {@link #asKey} leaves too coarse, since text cannot be cast back to
   * it.
   */
  private static Stream<Expr> furtherKey(Expr value) {
    return Spelling.varies(asKey(value).type())
        ? Stream.of(Expressions.call("concat", value))
        : Stream.empty();
  }

  private static Expr sameValues(List<Expr> values, int start) {
    List<Expr> terms = new ArrayList<>();
    for (Expr value : values) {
      Expr other = new Expr.Input(start + terms.size(), value.type());
      terms.add(Expressions.call("is_not_distinct_from", value, other));
    }
    return Expr.and(terms);
  }
}
