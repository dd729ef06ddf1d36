package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;

/**
 * Moves the conditions of a filter that call {@code random()} to the side of a join that they read.
 */
final class SamplePushdown {
  private SamplePushdown() {}

  static Plan apply(Plan plan) {
    if (!(plan instanceof Filter filter)
        || filter.condition().conjuncts().stream().noneMatch(SamplePushdown::isSample)) {
      return plan;
    }
    Plan rows = filter.input();
    List<Expr> staying = new ArrayList<>();
    for (Expr term : filter.condition().conjuncts()) {
      Optional<Plan> sampled = isSample(term) ? intoASide(rows, term) : Optional.empty();
      if (sampled.isPresent()) {
        rows = sampled.get();
      } else {
        staying.add(term);
      }
    }
    return PlanBuilder.filter(rows, staying);
  }

  private static boolean isSample(Expr term) {
    return !SequenceCalls.occurIn(term)
        && ExpressionExtractor.parts(term)
            .anyMatch(
                part ->
                    part instanceof Expr.Call call
                        && VolatileTerms.DRAWING.contains(call.function()));
  }

  /** The result is empty if the term reads no single side of a join. */
  private static Optional<Plan> intoASide(Plan rows, Expr term) {
    return switch (rows) {
      case Project list when Determinism.canMerge(list) ->
          intoASide(list.input(), PlanBuilder.through(list.expressions(), term))
              .map(input -> new Project(input, list.expressions()));
      case Filter filter ->
          intoASide(filter.input(), term).map(input -> new Filter(input, filter.condition()));
      case Join join when !term.inputs().isEmpty() -> intoASide(join, term);
      default -> Optional.empty();
    };
  }

  private static Optional<Plan> intoASide(Join join, Expr term) {
    JoinKind kind = join.kind();
    int width = PlanBuilder.width(join.left());
    if (term.inputs().length() <= width && kind != JoinKind.RIGHT && kind != JoinKind.FULL) {
      return Optional.of(
          new Join(kind, sampled(join.left(), term), join.right(), join.condition()));
    }
    if (term.inputs().nextSetBit(0) >= width
        && (kind == JoinKind.INNER || kind == JoinKind.RIGHT)) {
      Plan right = sampled(join.right(), term.renumber(column -> column - width));
      return Optional.of(new Join(kind, join.left(), right, join.condition()));
    }
    return Optional.empty();
  }

  private static Plan sampled(Plan side, Expr term) {
    return intoASide(side, term).orElseGet(() -> new Filter(side, term));
  }
}
