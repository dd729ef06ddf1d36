package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Union;

/**
 * OR-expansion: a join that could only compare all pairs, but whose condition has an OR of arms
 * that can each be searched by, becomes one join for each arm. A pair belongs to the first arm that
 * is true of it, so the union has no duplicates to remove.
 */
public record DisjunctiveJoins(CardinalityEstimator estimates) {
  /** Each arm repeats the inputs, and this bounds the operators of all the copies together. */
  private static final int MOST_OPERATORS = 256;

  /** So many pairs are compared sooner than a table is read again, unless they have shapes. */
  private static final double FEW_PAIRS = 1e6;

  /** Rewrites a plan whose predicates have been pushed down. */
  public Plan rewrite(Plan plan) {
    return rewrite(plan, Detours.NONE);
  }

  private Plan rewrite(Plan plan, Detours detours) {
    Plan step =
        switch (plan) {
          case Join join when join.kind() == JoinKind.INNER -> rewriteSides(join, detours);
          case Project project -> plan.mapInputs(rows -> rewrite(rows, detours.below(project)));
          default -> plan.mapInputs(this::rewrite);
        };
    if (!(step instanceof Join join)
        || isSearched(join, join.condition())
        || (join.kind() == JoinKind.INNER && detours.connectSidesOf(join))) {
      return step;
    }
    for (Expr term : join.condition().conjuncts()) {
      if (term instanceof Expr.Call(String function, List<Expr> arms, _)
          && function.equals("or")
          && isWorthExpanding(join, arms)) {
        return PredicatePushdown.apply(expand(join, term));
      }
    }
    return join;
  }

  private Plan rewriteSides(Join join, Detours detours) {
    BitSet searched =
        PlanBuilder.inputs(
            join.condition().conjuncts().stream().filter(term -> isSearched(join, term)).toList());
    int width = PlanBuilder.width(join.left());
    return new Join(
        join.kind(),
        rewrite(join.left(), detours.ofSide(0, width, searched)),
        rewrite(join.right(), detours.ofSide(width, PlanBuilder.width(join), searched)),
        join.condition());
  }

  private boolean isWorthExpanding(Join join, List<Expr> arms) {
    return (long) arms.size() * operators(join) <= MOST_OPERATORS
        && arms.stream().allMatch(arm -> isSearched(join, arm) || readsOneSide(join, arm))
        && (arms.stream().anyMatch(arm -> isSpatial(join, arm))
            || (arms.stream().anyMatch(arm -> hasKeys(join, arm))
                && estimates.rows(join.left()) * estimates.rows(join.right()) > FEW_PAIRS))
        && Determinism.isRepeatable(join);
  }

  private Plan expand(Join join, Expr disjunction) {
    return switch (join.kind()) {
      case INNER -> pairs(join, disjunction);
      case SEMI -> matched(join, disjunction);
      case ANTI -> unmatched(join, disjunction);
      case LEFT -> new Union(List.of(pairs(join, disjunction), padded(join, disjunction)));
      case RIGHT -> new Union(List.of(pairs(join, disjunction), paddedRight(join, disjunction)));
      case FULL ->
          new Union(
              List.of(
                  pairs(join, disjunction),
                  padded(join, disjunction),
                  paddedRight(join, disjunction)));
    };
  }

  private Plan pairs(Join join, Expr disjunction) {
    List<Plan> branches = new ArrayList<>();
    for (Expr on : conditions(join, disjunction, _ -> true)) {
      branches.add(new Join(JoinKind.INNER, join.left(), join.right(), on));
    }
    return new Union(branches);
  }

  private Plan matched(Join join, Expr disjunction) {
    List<Plan> branches = new ArrayList<>();
    Plan rest = join.left();
    for (Expr on : conditions(join, disjunction, arm -> readsOneSide(join, arm))) {
      branches.add(new Join(JoinKind.SEMI, rest, join.right(), on));
      rest = new Join(JoinKind.ANTI, rest, join.right(), on);
    }
    return new Union(branches);
  }

  private Plan unmatched(Join join, Expr disjunction) {
    Plan rest = join.left();
    for (Expr on : conditions(join, disjunction, arm -> readsOneSide(join, arm))) {
      rest = new Join(JoinKind.ANTI, rest, join.right(), on);
    }
    return rest;
  }

  private Plan padded(Join join, Expr disjunction) {
    return OuterJoinRewrite.padded(unmatched(join, disjunction), join);
  }

  private Plan paddedRight(Join join, Expr disjunction) {
    Join swapped = join.swap(JoinKind.LEFT);
    int place = join.condition().conjuncts().indexOf(disjunction);
    return join.unswap(padded(swapped, swapped.condition().conjuncts().get(place)));
  }

  /**
   * Returns a condition for each arm. An arm such as {@code n = 0} may be there to keep the later
   * ones from failing, so even a semi-join must exclude the rows of an arm that reads one side.
   *
   * @param excludes whether the conditions of later arms must be false for this arm's pairs
   */
  private List<Expr> conditions(Join join, Expr disjunction, Predicate<Expr> excludes) {
    List<Expr> conditions = new ArrayList<>();
    List<Expr> earlier = new ArrayList<>();
    for (Expr arm : ((Expr.Call) disjunction).arguments()) {
      conditions.add(withArm(join, disjunction, earlier, arm));
      if (excludes.test(arm)) {
        earlier.add(Expressions.call("is_not_true", arm));
      }
    }
    return conditions;
  }

  /**
   * Returns the join's condition with one arm in place of the OR. A term that follows the arm's
   * search and may fail is still tested only for the pairs that the search finds.
   */
  private Expr withArm(Join join, Expr disjunction, List<Expr> earlier, Expr arm) {
    List<Expr> terms = new ArrayList<>(earlier);
    Expr search = null;
    for (Expr term : arm.conjuncts()) {
      boolean waits = search != null && Expressions.mayFail(term) && readsOneSide(join, term);
      terms.add(waits ? Expressions.call("case", search, term) : term);
      search = search == null && isSearched(join, term) ? term : search;
    }
    return Expr.and(
        join.condition().conjuncts().stream()
            .map(term -> term.equals(disjunction) ? Expr.and(terms) : term)
            .toList());
  }

  private boolean isSearched(Join join, Expr condition) {
    return isSpatial(join, condition) || hasKeys(join, condition);
  }

  private boolean isSpatial(Join join, Expr condition) {
    return new ImpliedConditions(estimates).canSearchBy(join, condition);
  }

  private static boolean hasKeys(Join join, Expr condition) {
    return !JoinKeys.of(new Join(join.kind(), join.left(), join.right(), condition))
        .left()
        .isEmpty();
  }

  /** Such an arm filters one side, and every pair of what is left belongs to the answer. */
  private static boolean readsOneSide(Join join, Expr condition) {
    int width = PlanBuilder.width(join.left());
    return condition.inputs().length() <= width || condition.inputs().nextSetBit(0) >= width;
  }

  private static long operators(Plan plan) {
    return 1 + plan.inputs().stream().mapToLong(DisjunctiveJoins::operators).sum();
  }
}
