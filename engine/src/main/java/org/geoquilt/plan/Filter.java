package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/** The rows for which the condition is true. */
public record Filter(Plan input, Expr condition) implements Plan {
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
    return new Filter(rewrite.apply(input), condition);
  }
}
