package org.geoquilt.expression.eval;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/**
 * A let binding: a value that is computed once for each row, and a body that reads it as often as
 * it likes. SQL forms that are defined by repeating an operand need it if that operand is volatile.
 */
public final class Let extends Evaluator {
  public static final String NAME = "let";
  private static final String VARIABLE = "let_value";

  private final Evaluator value;
  private final List<Integer> columns;

  /** It reads those columns, and then the value. */
  private final Evaluator body;

  public Let(Expr.Call call, Function<Expr, Evaluator> compiler) {
    value = compiler.apply(call.arguments().getFirst());
    Expr written = call.arguments().getLast();
    columns = written.inputs().stream().boxed().toList();
    body = compiler.apply(bound(written.renumber(columns::indexOf), columns.size()));
  }

  public static Expr of(Expr value, UnaryOperator<Expr> body) {
    Expr result = body.apply(new Expr.Call(VARIABLE, List.of(), value.type()));
    return new Expr.Call(NAME, List.of(value, result), result.type());
  }

  /** The body of an inner binding has a variable of its own. */
  private static Expr bound(Expr expression, int column) {
    if (!(expression instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
      return expression;
    }
    return switch (function) {
      case VARIABLE -> new Expr.Input(column, type);
      case NAME ->
          new Expr.Call(
              NAME, List.of(bound(arguments.getFirst(), column), arguments.getLast()), type);
      default ->
          new Expr.Call(
              function, arguments.stream().map(each -> bound(each, column)).toList(), type);
    };
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Batch read = rows == null ? batch.select(columns) : batch.select(columns).take(rows);
    return body.evaluate(read.beside(new Batch(read.size(), List.of(value.evaluate(batch, rows)))));
  }
}
