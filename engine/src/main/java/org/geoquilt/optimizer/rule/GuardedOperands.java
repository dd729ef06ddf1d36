package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Keeps the order of a join's terms where no filter can. In {@code t LEFT JOIN p ON t.n <> 0 AND
 * p.id = 100 / t.n}, the first term cannot become a filter of {@code t}, and the key is computed
 * for each of its rows. So the key becomes {@code CASE WHEN t.n <> 0 THEN 100 / t.n END}.
 */
public final class GuardedOperands {
  private GuardedOperands() {}

  /** Rewrites a plan whose predicates have been pushed down. */
  public static Plan apply(Plan plan) {
    Plan step = plan.mapInputs(GuardedOperands::apply);
    if (!(step instanceof Join join) || join.kind() == JoinKind.INNER) {
      return step;
    }
    int width = PlanBuilder.width(join.left());
    BitSet left = PlanBuilder.range(0, width);
    BitSet right = PlanBuilder.range(width, width + PlanBuilder.width(join.right()));
    List<Expr> terms = guarded(guarded(join.condition().conjuncts(), left), right);
    return new Join(join.kind(), join.left(), join.right(), Expr.and(terms));
  }

  /** A term that may fail is no guard if a term of the pair precedes it, and so guards it. */
  private static List<Expr> guarded(List<Expr> terms, BitSet side) {
    List<Expr> guards = new ArrayList<>();
    List<Expr> rewritten = new ArrayList<>();
    boolean followsPair = false;
    for (Expr term : terms) {
      if (!Determinism.canPushTo(side, term)) {
        rewritten.add(guards.isEmpty() ? term : guarded(term, side, Expr.and(guards)));
        followsPair |= term.inputs().intersects(side);
        continue;
      }
      if (!Expressions.mayFail(term) || !followsPair) {
        guards.add(term);
      }
      rewritten.add(term);
    }
    return rewritten;
  }

  /** A search casts a shape to geography by itself, so only what is below the cast is guarded. */
  private static Expr guarded(Expr part, BitSet side, Expr guard) {
    if (!(part instanceof Expr.Call call) || !call.inputs().intersects(side)) {
      return part;
    } else if (Determinism.canPushTo(side, call) && DistanceFunction.uncast(call).equals(call)) {
      return Expressions.mayFail(call) ? Expressions.call("case", guard, call) : call;
    }
    List<Expr> arguments =
        call.arguments().stream().map(each -> guarded(each, side, guard)).toList();
    return new Expr.Call(call.function(), arguments, call.type());
  }
}
