package org.geoquilt.sql.translator;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;

/**
 * The expressions that stand for parameters while a statement is described. None is ever computed.
 */
public final class Placeholders {
  public static final String FUNCTION = "parameter";

  private Placeholders() {}

  public static boolean occurIn(Expr expression) {
    return expression instanceof Expr.Call call
        && (call.function().equals(FUNCTION) || occurIn(call.arguments()));
  }

  public static boolean occurIn(List<Expr> expressions) {
    return expressions.stream().anyMatch(Placeholders::occurIn);
  }

  /**
   * Returns what stands for a call that can be planned only with its arguments' values. It gives
   * the parameters among them the types that the function takes.
   */
  public static Expr ofCall(Type result, List<Expr> arguments, Type... taken) {
    return new Expr.Call(
        "described call",
        Streams.zip(arguments.stream(), Stream.of(taken), Expressions::coerce).toList(),
        result);
  }
}
