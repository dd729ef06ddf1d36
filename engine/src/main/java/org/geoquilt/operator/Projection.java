package org.geoquilt.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;

/**
 * A vectorised projection: evaluates several expressions over a batch. A plain column is passed on
 * as it is.
 */
public final class Projection implements UnaryOperator<Batch> {
  private final List<Function<Batch, Vector>> columns;

  public Projection(List<Expr> expressions) {
    columns = expressions.stream().map(Projection::compile).toList();
  }

  private static Function<Batch, Vector> compile(Expr expression) {
    return expression instanceof Expr.Input input
        ? batch -> batch.column(input.index())
        : ExpressionCompiler.compile(expression)::evaluate;
  }

  @Override
  public Batch apply(Batch batch) {
    List<Vector> values = new ArrayList<>(columns.size());
    for (Function<Batch, Vector> column : columns) {
      values.add(column.apply(batch));
    }
    return new Batch(batch.size(), values);
  }
}
