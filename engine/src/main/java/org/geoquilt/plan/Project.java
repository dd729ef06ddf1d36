package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/** One output column for each expression. */
public record Project(Plan input, List<Expr> expressions) implements Plan {
  @Override
  public List<Type> types() {
    return expressions.stream().map(Expr::type).toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Project(rewrite.apply(input), expressions);
  }
}
