package org.geoquilt.optimizer.rule;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.runtime.Checkpoint;

/**
 * Predicate inference by transitivity: what is known of one column of an equi-join holds of the
 * other too, in every pair. So {@code a.id = b.id AND a.id < 10} filters {@code b} as well.
 */
public final class TransitiveFilters {
  /** With constants, these cannot fail, and treat equal values alike. */
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=", "in");

  private TransitiveFilters() {}

  /** For a plan whose predicates have been pushed down, as they are in the result. */
  public static Plan apply(Plan plan) {
    Checkpoint.pass();
    Plan rewritten = plan.mapInputs(TransitiveFilters::apply);
    if (!(rewritten instanceof Join(JoinKind kind, Plan left, Plan right, Expr on))) {
      return rewritten;
    }
    int width = PlanBuilder.width(left);
    Set<Expr> forLeft = new LinkedHashSet<>();
    Set<Expr> forRight = new LinkedHashSet<>();
    for (Expr condition : on.conjuncts()) {
      if (CardinalityEstimator.isEquality(condition)
          && ((Expr.Call) condition).arguments().getFirst() instanceof Expr.Input one
          && ((Expr.Call) condition).arguments().getLast() instanceof Expr.Input other
          && (one.index() < width) != (other.index() < width)
          && compareAlike(one.type(), other.type())) {
        int ofLeft = Math.min(one.index(), other.index());
        int ofRight = Math.max(one.index(), other.index()) - width;
        forLeft.addAll(carried(right, ofRight, left, ofLeft));
        forRight.addAll(carried(left, ofLeft, right, ofRight));
      }
    }
    // Only a side whose unmatched rows are dropped may lose them sooner.
    return new Join(
        kind,
        kind.dropsUnmatchedLeft() ? filtered(left, forLeft) : left,
        kind.dropsUnmatchedRight() ? filtered(right, forRight) : right,
        on);
  }

  static boolean compareAlike(Type one, Type other) {
    return one.isInteger() ? other.isInteger() : one == other && !one.isSpatial();
  }

  private static List<Expr> carried(Plan from, int column, Plan to, int toColumn) {
    Set<Expr> known = known(to, toColumn);
    Expr target = PlanBuilder.columns(to).get(toColumn);
    return known(from, column).stream()
        .map(fact -> about(fact, target))
        .filter(fact -> !known.contains(about(fact, new Expr.Input(0, target.type()))))
        .toList();
  }

  private static Plan filtered(Plan side, Set<Expr> conditions) {
    return conditions.isEmpty()
        ? side
        : apply(PredicatePushdown.apply(PlanBuilder.filter(side, List.copyOf(conditions))));
  }

  /** Comparisons of column 0 with constants that hold of a column wherever it is not NULL. */
  private static Set<Expr> known(Plan plan, int column) {
    Set<Expr> facts = new LinkedHashSet<>();
    switch (plan) {
      case Scan scan -> addComparisons(scan.filter(), column, facts);
      case Filter(Plan input, Expr condition) -> {
        facts.addAll(known(input, column));
        addComparisons(condition, column, facts);
      }
      case Project(Plan input, List<Expr> columns)
          when columns.get(column) instanceof Expr.Input own ->
          facts.addAll(known(input, own.index()));
      case Aggregate groups when column < groups.keys().size() ->
          facts.addAll(known(groups.input(), groups.keys().get(column)));
      case Fence _, Sort _, Limit _ -> facts.addAll(known(plan.inputs().getFirst(), column));
      case Join(_, Plan left, Plan right, _) -> {
        int width = PlanBuilder.width(left);
        facts.addAll(column < width ? known(left, column) : known(right, column - width));
      }
      default -> {}
    }
    return facts;
  }

  private static void addComparisons(Expr condition, int column, Set<Expr> facts) {
    for (Expr term : condition.conjuncts()) {
      if (term instanceof Expr.Call(String function, List<Expr> operands, _)
          && COMPARISONS.contains(function)
          && operands.stream().noneMatch(Expr.Call.class::isInstance)
          && term.inputs().equals(PlanBuilder.range(column, column + 1))) {
        facts.add(term.renumber(_ -> 0));
      }
    }
  }

  private static Expr about(Expr fact, Expr column) {
    return fact.substitute(_ -> column);
  }
}
