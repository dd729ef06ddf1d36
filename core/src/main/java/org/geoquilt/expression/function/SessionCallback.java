package org.geoquilt.expression.function;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;

/**
 * A function with an effect, such as {@code pg_terminate_backend}, which a session lends to its own
 * queries. A plan holds only a handle, which means nothing in any other process.
 */
public final class SessionCallback {
  /**
   * Its arguments are the handle, the name that the user called, and then those of that function.
   */
  public static final String NAME = "session_callback";

  private static final Map<String, BoxedCall.Body> LENT = new ConcurrentHashMap<>();

  private SessionCallback() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define(NAME, Type.TEXT, Type.TEXT, Type.INTEGER, Type.BIGINT)
        .returnsAnew(Type.BOOLEAN, SessionCallback::call);
    registry
        .define(NAME, Type.TEXT, Type.TEXT, Type.TEXT, Type.TEXT, Type.BOOLEAN, Type.BIGINT)
        .returnsAnewGivenNulls(Type.TEXT, SessionCallback::call);
  }

  /** Whether an expression stands for a call of the function that the user named so. */
  public static boolean isCallOf(String function, Expr expression) {
    return expression instanceof Expr.Call call
        && call.function().equals(NAME)
        && call.arguments().get(1).equals(new Expr.Constant(function, Type.TEXT));
  }

  /** Whether any part of the expression is a call of {@code set_config}. */
  public static boolean setsParameter(Expr expression) {
    return isCallOf("set_config", expression)
        || (expression instanceof Expr.Call call
            && call.arguments().stream().anyMatch(SessionCallback::setsParameter));
  }

  private static Object call(Arguments row) {
    BoxedCall.Body body = LENT.get((String) row.get(0));
    if (body == null) {
      throw awayFromSession(row);
    }
    return body.apply(row);
  }

  public static SqlException awayFromSession(Arguments row) {
    return SqlException.unsupported(row.get(1) + " for the rows of a stored table");
  }

  /** Returns its removal. The handle must be one that nobody can guess. */
  public static Runnable lend(String handle, BoxedCall.Body body) {
    LENT.put(handle, body);
    return () -> LENT.remove(handle);
  }
}
