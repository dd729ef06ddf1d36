package org.geoquilt.optimizer.rule;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;

/**
 * Semi-join pushdown: moves a semi-join or anti-join below the outer joins whose preserved side has
 * all the columns that it reads. It is a filter of those rows, so the law is that of {@link
 * PredicatePushdown}. Among inner joins alone it stays, since their order is chosen by cost.
 */
public final class SemiJoinPushdown {
  private static final SemiJoinPushdown PAST_OUTER_JOINS =
      new SemiJoinPushdown(
          join -> join.kind() == JoinKind.LEFT || join.kind() == JoinKind.RIGHT,
          UnaryOperator.identity());

  private final Predicate<Join> worthPassing;

  /** This is applied to the semi-join where it comes to rest. */
  private final UnaryOperator<Plan> placing;

  SemiJoinPushdown(Predicate<Join> worthPassing, UnaryOperator<Plan> placing) {
    this.placing = placing;
    this.worthPassing = worthPassing;
  }

  public static Plan apply(Plan plan) {
    Plan rewritten = plan.mapInputs(SemiJoinPushdown::apply);
    return rewritten instanceof Join semi && !semi.kind().outputsRight()
        ? PAST_OUTER_JOINS.moved(semi).orElse(semi)
        : rewritten;
  }

  /** Returns nothing unless the semi-join gets past a join that is worth passing. */
  Optional<Plan> moved(Join semi) {
    return Determinism.canMerge(semi) && Determinism.isDeterministic(semi.right())
        ? below(semi)
        : Optional.empty();
  }

  private Optional<Plan> below(Join semi) {
    if (!Determinism.canMerge(semi.left())) {
      return Optional.empty();
    }
    return switch (semi.left()) {
      case Filter filter ->
          below(onto(filter.input(), PlanBuilder.columns(filter), semi))
              .map(input -> filter.mapInputs(_ -> input));
      case Project project ->
          below(onto(project.input(), project.expressions(), semi))
              .map(input -> project.mapInputs(_ -> input));
      case Join join -> intoLeft(join, semi).or(() -> intoRight(join, semi));
      case NearestJoin nearest -> intoProbes(nearest, semi);
      default -> Optional.empty();
    };
  }

  /** Each row finds its neighbours alone, so a row that is dropped need not search. */
  private Optional<Plan> intoProbes(NearestJoin nearest, Join semi) {
    return onSide(nearest.left(), 0, semi)
        .map(moved -> below(moved).orElseGet(() -> placing.apply(moved)))
        .map(
            probes ->
                new NearestJoin(
                    nearest.kind(),
                    probes,
                    nearest.right(),
                    nearest.condition(),
                    nearest.distance(),
                    nearest.tieBreaks(),
                    nearest.count()));
  }

  private Optional<Plan> intoLeft(Join join, Join semi) {
    return join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL
        ? Optional.empty()
        : into(join.left(), 0, join, semi)
            .map(left -> new Join(join.kind(), left, join.right(), join.condition()));
  }

  private Optional<Plan> intoRight(Join join, Join semi) {
    return join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.INNER
        ? into(join.right(), PlanBuilder.width(join.left()), join, semi)
            .map(right -> new Join(join.kind(), join.left(), right, join.condition()))
        : Optional.empty();
  }

  private Optional<Plan> into(Plan side, int offset, Join passed, Join semi) {
    return onSide(side, offset, semi)
        .flatMap(
            moved ->
                below(moved)
                    .or(
                        () ->
                            worthPassing.test(passed)
                                ? Optional.of(placing.apply(moved))
                                : Optional.empty()));
  }

  /**
   * Filters one side of a join, whose columns begin at an offset, if the condition reads no other.
   */
  private static Optional<Join> onSide(Plan side, int offset, Join semi) {
    int width = PlanBuilder.width(side);
    int joined = PlanBuilder.width(semi.left());
    BitSet readable = PlanBuilder.range(offset, offset + width);
    readable.set(joined, joined + PlanBuilder.width(semi.right()));
    if (!Determinism.canPushTo(readable, semi.condition())) {
      return Optional.empty();
    }
    Expr condition =
        semi.condition()
            .renumber(column -> column < joined ? column - offset : column - joined + width);
    return Optional.of(new Join(semi.kind(), side, semi.right(), condition));
  }

  /**
   * Returns the semi-join of an input, from which these expressions make its present left columns.
   */
  private static Join onto(Plan input, List<Expr> columns, Join semi) {
    List<Expr> all =
        PlanBuilder.concat(
            columns, PlanBuilder.columns(semi.right().types(), PlanBuilder.width(input)));
    return new Join(semi.kind(), input, semi.right(), PlanBuilder.through(all, semi.condition()));
  }
}
