package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Restriction extraction, as in PostgreSQL: derives filters of each side from an OR that reads both
 * sides of a join. For example, {@code (a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)} implies
 * {@code a.x = 1 OR a.x = 3}. The OR itself stays, and no derived filter can raise an error.
 */
public final class DisjunctionFilters {
  private DisjunctionFilters() {}

  /** Rewrites a plan whose predicates have been pushed down. */
  public static Plan apply(Plan plan) {
    return (plan instanceof Join join ? withFilters(join) : plan)
        .mapInputs(DisjunctionFilters::apply);
  }

  private static Plan withFilters(Join join) {
    List<Expr> implied = new ArrayList<>();
    for (Expr term : join.condition().conjuncts()) {
      if (term instanceof Expr.Call call && call.function().equals("or")) {
        BitSet left = PlanBuilder.range(0, PlanBuilder.width(join.left()));
        BitSet right = term.inputs();
        right.andNot(left);
        if (!right.isEmpty() && term.inputs().intersects(left)) {
          implied.addAll(impliedOn(left, term).conjuncts());
          implied.addAll(impliedOn(right, term).conjuncts());
        }
      }
    }
    if (implied.isEmpty()) {
      return join;
    }
    // The condition means the same as before, so this is right for every kind of join.
    implied.addFirst(join.condition());
    return PredicatePushdown.apply(
        new Join(join.kind(), join.left(), join.right(), Expr.and(implied)));
  }

  /** Returns a condition of these columns that is true whenever the given one is. */
  private static Expr impliedOn(BitSet columns, Expr condition) {
    if (Determinism.canPushTo(columns, condition) && !Expressions.mayFail(condition)) {
      return condition;
    }
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, _))
        || !(function.equals("and") || function.equals("or"))) {
      return Expr.TRUE;
    }
    List<Expr> terms = arguments.stream().map(term -> impliedOn(columns, term)).toList();
    if (function.equals("and")) {
      return Expr.and(terms);
    }
    return terms.contains(Expr.TRUE) ? Expr.TRUE : new Expr.Call("or", terms, Type.BOOLEAN);
  }
}
