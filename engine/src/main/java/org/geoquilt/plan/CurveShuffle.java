package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * Brings rows that a hash exchange has scattered back to their neighbours, by ranges of the curve
 * that are drawn from a sample. Otherwise each task of a spatial join would need something from
 * every other. Rows that prove to be few, or still to lie in their tiles, stay where they are.
 *
 * @param input repeatable
 * @param geometry over the input's columns
 */
public record CurveShuffle(Plan input, Expr geometry) implements DistributedPlan {
  @Override
  public List<Type> types() {
    return input.types();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new CurveShuffle(rewrite.apply(input), geometry);
  }

  @Override
  public String describe() {
    return "Adaptive shuffle by place: only if the rows are many, and have left their tiles";
  }
}
