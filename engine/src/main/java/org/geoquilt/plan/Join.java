package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/** A join on any condition, which reads the left columns followed by the right ones. */
public record Join(JoinKind kind, Plan left, Plan right, Expr condition) implements Plan {
  /** A join of the same pairs with the sides exchanged, whose columns {@link #unswap} puts back. */
  public Join swap(JoinKind other) {
    int leftWidth = left.types().size();
    int rightWidth = right.types().size();
    Expr moved =
        condition.renumber(column -> column < leftWidth ? column + rightWidth : column - leftWidth);
    return new Join(other, /* left= */ right, /* right= */ left, moved);
  }

  /** Rows that have this join's right columns first, with the left ones first again. */
  public Plan unswap(Plan rows) {
    return new Project(
        rows,
        PlanBuilder.concat(
            PlanBuilder.columns(left.types(), right.types().size()), PlanBuilder.columns(right)));
  }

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
