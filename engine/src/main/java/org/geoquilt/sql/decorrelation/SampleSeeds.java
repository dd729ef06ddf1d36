package org.geoquilt.sql.decorrelation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.math.MathFunctions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.tree.CallMeaning;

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
              return madeOf(
                  hash(drawFor(draw.arguments().getFirst()), seed),
                  (Expr.Call) draw.arguments().getLast());
            },
            seeded -> seeded);
    return new FlattenedSubquery(PlanBuilder.append(side.plan(), seeds), condition, side.columns());
  }

  /** Returns what a volatile call gives if it draws this number. A seed of its own goes first. */
  private static Expr madeOf(Expr number, Expr.Call call) {
    return switch (call.function()) {
      case "random" -> number;
      case "gen_random_uuid" -> Expressions.call(MathFunctions.UUID_OF_DRAW, number);
      case "st_generatepoints" -> {
        Expr scaled = Expressions.call("*", number, Expressions.number("2000000000"));
        Expr seed =
            Expressions.cast(Expressions.call("+", scaled, Expressions.number("1")), Type.INTEGER);
        yield Expressions.call(
            call.function(), PlanBuilder.concat(call.arguments(), List.of(seed)).subList(0, 3));
      }
      default ->
          throw SqlException.unsupported(
              call.function() + "() in a condition on one side of a join in a correlated subquery");
    };
  }

  /** The outer rows with their seed as a last column, and a condition that captures that seed. */
  record Seeded(LateralDecorrelator lateral, Expr condition) {}

  /**
   * Gives the outer rows their seeds, if the condition has a use for them. If the subquery also
   * reads a query further out, each seed is in turn hashed with a draw for that query's row.
   */
  static Seeded ofOuter(LateralDecorrelator lateral, Expr condition) {
    List<Expr> values = lateral.correlation().values();
    Expr captured = new Expr.Input(-1 - values.size(), Type.DOUBLE);
    Expr seeded = rewrite(condition, draw -> draw, hash -> withInnermost(hash, captured));
    if (seeded.equals(condition)) {
      return new Seeded(lateral, condition);
    }
    Plan outer = PlanBuilder.append(lateral.outer(), List.of(RANDOM));
    Expr own = PlanBuilder.lastColumn(outer);
    Expr seed =
        values.stream()
            .flatMap(ExpressionExtractor::parts)
            .filter(part -> part instanceof Expr.Input input && input.index() < 0)
            .findFirst()
            .map(further -> hash(drawFor(Expressions.call("is_null", further)), own))
            .orElse(own);
    return new Seeded(
        new LateralDecorrelator(
            lateral.kind(),
            outer,
            lateral.correlation().with(PlanBuilder.concat(values, List.of(seed)))),
        seeded);
  }

  private static Expr hash(Expr draw, Expr seed) {
    return Expressions.call(MathFunctions.HASH_OF_DRAWS, draw, seed);
  }

  /** Replaces the one draw that is left among nested hashes. */
  private static Expr withInnermost(Expr draws, Expr seed) {
    return draws instanceof Expr.Call call && call.function().equals(MathFunctions.HASH_OF_DRAWS)
        ? hash(withInnermost(call.arguments().getFirst(), seed), call.arguments().getLast())
        : seed;
  }

  private static Expr rewrite(
      Expr part, Function<Expr.Call, Expr> ofDraw, Function<Expr.Call, Expr> ofSeeded) {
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

  private static Expr drawFor(Expr testOfOuterRow) {
    return Expressions.call("case", testOfOuterRow, RANDOM, RANDOM);
  }

  /**
   * The translator ties a volatile call to the outer row by a CASE whose branches both make it. The
   * clock is no draw, and may be read for each pair.
   */
  private static boolean isDrawForEachOuterRow(Expr.Call call) {
    List<Expr> parts = call.arguments();
    return call.function().equals("case")
        && parts.size() == 3
        && parts.get(1) instanceof Expr.Call draw
        && draw.equals(parts.get(2))
        && new CallMeaning.Function(draw.function()).isVolatile()
        && !draw.function().equals("clock_timestamp")
        && Correlation.readsOnlyOuter(parts.getFirst());
  }
}
