package org.geoquilt.sql.translator;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;
import org.geoquilt.plan.Project;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;

/**
 * Places a condition that calls {@code random()} on the side of a join that it reads. The condition
 * is translated only once that side is found, so its subqueries are joined to that side too.
 *
 * @param sampler filters a plan by the condition, given the values of the condition's columns in
 *     terms of that plan. It may add columns on the right
 */
record SamplePushdown(BiFunction<Plan, List<Expr>, Plan> sampler) {
  /**
   * The result is empty unless the values read a single side of a join.
   *
   * @param values of the condition's columns, with a constant for each that it does not read
   */
  Optional<Plan> intoASide(Plan rows, List<Expr> values) {
    return switch (rows) {
      case Project list when Determinism.canMerge(list) ->
          intoASide(list.input(), replace(values, input -> list.expressions().get(input.index())))
              .map(input -> new Project(input, list.expressions()));
      case Filter filter ->
          intoASide(filter.input(), values).map(input -> new Filter(input, filter.condition()));
      case Join join -> intoASide(join, values);
      default -> Optional.empty();
    };
  }

  private Optional<Plan> intoASide(Join join, List<Expr> values) {
    JoinKind kind = join.kind();
    int width = PlanBuilder.width(join.left());
    BitSet read = ownColumns(values);
    if (read.isEmpty()) {
      return Optional.empty();
    } else if (read.length() <= width && kind != JoinKind.RIGHT && kind != JoinKind.FULL) {
      return Optional.of(
          new Join(kind, sampled(join.left(), values), join.right(), join.condition()));
    } else if (read.nextSetBit(0) >= width && (kind == JoinKind.INNER || kind == JoinKind.RIGHT)) {
      Plan right =
          sampled(join.right(), replace(values, input -> input.renumber(column -> column - width)));
      return Optional.of(new Join(kind, join.left(), right, join.condition()));
    }
    return Optional.empty();
  }

  private Plan sampled(Plan side, List<Expr> values) {
    return intoASide(side, values)
        .orElseGet(
            () -> PlanBuilder.project(sampler.apply(side, values), PlanBuilder.columns(side)));
  }

  /** A negative column is a value of an enclosing query, which is the same at every depth. */
  private static List<Expr> replace(List<Expr> values, Function<Expr.Input, Expr> replacement) {
    return values.stream()
        .map(
            value ->
                value.substitute(input -> input.index() < 0 ? input : replacement.apply(input)))
        .map(PlanLimits::checked)
        .toList();
  }

  private static BitSet ownColumns(List<Expr> values) {
    BitSet read = new BitSet();
    for (Expr part : values.stream().flatMap(ExpressionExtractor::parts).toList()) {
      if (part instanceof Expr.Input(int index, _) && index >= 0) {
        read.set(index);
      }
    }
    return read;
  }
}
