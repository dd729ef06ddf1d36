package org.geoquilt.sql.decorrelation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.math.MathFunctions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Keeps a sample on its side of a join inside a correlated subquery. Its {@code random()} must be
 * drawn once for each outer row and row of that side, but unnesting lifts it above the join, where
 * each pair would draw. So each row of the side and each outer row draws a seed, and the call
 * becomes a hash of the two.
 */
final class SampleSeeds {
  private static final Expr RANDOM = Expressions.call("random");

  private SampleSeeds() {}

  /** Returns a side of a join with one seed for each call in its lifted condition. */
  static FlattenedSubquery ofSide(FlattenedSubquery side) {
    List<Expr> seeds = new ArrayList<>();
    int width = PlanBuilder.width(side.plan());
    Expr condition =
        rewrite(
            side.condition(),
            draw -> {
              seeds.add(RANDOM);
              Expr seed = new Expr.Input(width + seeds.size() - 1, Type.DOUBLE);
              return Expressions.call(MathFunctions.HASH_OF_DRAWS, draw, seed);
            },
            seeded -> seeded);
    return new FlattenedSubquery(PlanBuilder.append(side.plan(), seeds), condition, side.columns());
  }

  /** The outer rows with their seed as a last column, and a condition that captures that seed. */
  record Seeded(LateralDecorrelator lateral, Expr condition) {}

  /**
   * Gives the outer rows their seeds, if the condition has a use for them. Rows that are themselves
   * correlated get none, since they would share it among the rows of their own outer query.
   */
  static Seeded ofOuter(LateralDecorrelator lateral, Expr condition) {
    List<Expr> values = lateral.correlation().values();
    Expr seed = new Expr.Input(-1 - values.size(), Type.DOUBLE);
    Expr seeded =
        rewrite(
            condition,
            draw -> draw,
            hash -> Expressions.call(hash.function(), seed, hash.arguments().getLast()));
    if (seeded.equals(condition)
        || Correlation.isCorrelated(lateral.outer())
        || values.stream().anyMatch(Correlation::readsOuter)) {
      return new Seeded(lateral, condition);
    }
    Plan outer = PlanBuilder.append(lateral.outer(), List.of(RANDOM));
    List<Expr> captured = PlanBuilder.concat(values, List.of(PlanBuilder.lastColumn(outer)));
    return new Seeded(
        new LateralDecorrelator(lateral.kind(), outer, lateral.correlation().with(captured)),
        seeded);
  }

  private static Expr rewrite(
      Expr part, UnaryOperator<Expr> ofDraw, Function<Expr.Call, Expr> ofSeeded) {
    if (!(part instanceof Expr.Call call) || Determinism.canMove(part)) {
      return part;
    } else if (call.function().equals(MathFunctions.HASH_OF_DRAWS)) {
      return ofSeeded.apply(call);
    } else if (isDrawForEachOuterRow(call)) {
      return ofDraw.apply(call);
    }
    List<Expr> arguments =
        call.arguments().stream().map(each -> rewrite(each, ofDraw, ofSeeded)).toList();
    return new Expr.Call(call.function(), arguments, call.type());
  }

  /** The translator ties such a call to the outer row by a CASE whose branches both make it. */
  private static boolean isDrawForEachOuterRow(Expr.Call call) {
    List<Expr> parts = call.arguments();
    return call.function().equals("case")
        && parts.subList(1, parts.size()).equals(List.of(RANDOM, RANDOM))
        && Correlation.readsOnlyOuter(parts.getFirst());
  }
}
