package org.geoquilt.sql.decorrelation;

import java.util.List;
import java.util.Optional;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;

/**
 * Pull-up of correlated predicates: a subquery with all that depends on the enclosing row pulled to
 * its top. That leaves the rows of an uncorrelated plan that pass a condition, and the columns
 * computed from them.
 */
record FlattenedSubquery(Plan plan, Expr condition, List<Expr> columns) {
  /** Empty if something correlated lies under an aggregate, a limit or the like. */
  static Optional<FlattenedSubquery> of(Plan query) {
    if (!Correlation.isCorrelated(query) && !LateralDecorrelator.projectsAfterJoin(query)) {
      return Optional.of(new FlattenedSubquery(query, Expr.TRUE, PlanBuilder.columns(query)));
    }
    return switch (query) {
      case Project project when Determinism.canMerge(project) ->
          of(project.input()).map(flat -> flat.project(project.expressions()));
      case Filter filter -> of(filter.input()).map(flat -> flat.filter(filter.condition()));
      case Sort sort when sort.limit() == Long.MAX_VALUE -> of(sort.input());
      case Join join ->
          side(join.left()).flatMap(left -> side(join.right()).flatMap(r -> left.join(join, r)));
      case NearestJoin join when !Correlation.isCorrelated(join.right()) ->
          of(join.left()).flatMap(left -> left.nearest(join));
      default -> Optional.empty();
    };
  }

  private static Optional<FlattenedSubquery> side(Plan rows) {
    return of(rows).map(SampleSeeds::ofSide);
  }

  private FlattenedSubquery project(List<Expr> expressions) {
    return new FlattenedSubquery(plan, condition, expressions.stream().map(this::inline).toList());
  }

  private FlattenedSubquery filter(Expr predicate) {
    List<Expr> terms = inline(predicate).conjuncts();
    return new FlattenedSubquery(
        PlanBuilder.filter(plan, terms(terms, false)),
        Expr.and(List.of(condition, terms(terms, true))),
        columns);
  }

  private Optional<FlattenedSubquery> join(Join join, FlattenedSubquery right) {
    int width = PlanBuilder.width(plan);
    List<Expr> both =
        PlanBuilder.concat(columns, right.columns.stream().map(e -> shift(e, width)).toList());
    List<Expr> terms =
        Expr.and(List.of(inline(join.condition(), both), shift(right.condition, width)))
            .conjuncts();
    Expr correlated = terms(terms, true);

    boolean independent = correlated.equals(Expr.TRUE) && !Correlation.isCorrelated(join.right());
    if (join.kind() != JoinKind.INNER && !(LateralDecorrelator.followsLeft(join) && independent)) {
      return Optional.empty();
    }
    return Optional.of(
        new FlattenedSubquery(
            new Join(join.kind(), plan, right.plan, terms(terms, false)),
            Expr.and(List.of(condition, correlated)),
            join.kind().outputsRight() ? both : columns));
  }

  /** Each left row finds its neighbours alone, so a condition on it can wait until afterwards. */
  private Optional<FlattenedSubquery> nearest(NearestJoin join) {
    int width = PlanBuilder.width(plan);
    List<Expr> both =
        PlanBuilder.concat(
            columns, PlanBuilder.columns(join.right()).stream().map(e -> shift(e, width)).toList());
    NearestJoin flat = join.over(plan, expression -> inline(expression, both));
    return Correlation.isCorrelated(flat)
        ? Optional.empty()
        : Optional.of(new FlattenedSubquery(flat, condition, both));
  }

  private Expr inline(Expr expression) {
    return inline(expression, columns);
  }

  static Expr inline(Expr expression, List<Expr> columns) {
    return PlanLimits.checked(
        expression.substitute(input -> input.index() < 0 ? input : columns.get(input.index())));
  }

  private static Expr shift(Expr expression, int by) {
    return expression.renumber(index -> index < 0 ? index : index + by);
  }

  private static Expr terms(List<Expr> terms, boolean correlated) {
    return Expr.and(terms.stream().filter(t -> Correlation.readsOuter(t) == correlated).toList());
  }
}
