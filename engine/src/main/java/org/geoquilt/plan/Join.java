package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/** A join on any condition, which reads the left columns followed by the right ones. */
public record Join(JoinKind kind, Plan left, Plan right, Expr condition) implements Plan {
  @Override
  public List<Type> types() {
    return kind.outputsRight()
        ? Stream.concat(left.types().stream(), right.types().stream()).toList()
        : left.types();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(left, right);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Join(kind, rewrite.apply(left), rewrite.apply(right), condition);
  }
}
