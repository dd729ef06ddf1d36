package org.geoquilt.expression.function;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;

/**
 * A function with an effect, such as {@code pg_terminate_backend}, which a session lends to its own
 * queries. A plan holds only a handle, which means nothing in any other process.
 */
public final class SessionCallback {
  /** Its arguments are the handle, the name that the user called, a number and an option. */
  public static final String NAME = "session_callback";

  private static final Map<String, BoxedCall.Body> LENT = new ConcurrentHashMap<>();

  private SessionCallback() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define(NAME, Type.TEXT, Type.TEXT, Type.INTEGER, Type.BIGINT)
        .returnsAnew(
            Type.BOOLEAN,
            row -> {
              BoxedCall.Body body = LENT.get((String) row.get(0));
              if (body == null) {
                throw SqlException.unsupported(row.get(1) + " for the rows of a stored table");
              }
              return body.apply(row);
            });
  }

  /** Returns its removal. The handle must be one that nobody can guess. */
  public static Runnable lend(String handle, BoxedCall.Body body) {
    LENT.put(handle, body);
    return () -> LENT.remove(handle);
  }
}
