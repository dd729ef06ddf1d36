package org.geoquilt.client;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;

/**
 * A connection that breaks at one of its client's calls, before that is sent or before its answer.
 */
final class CutConnection {
  private static final Set<String> REQUESTS =
      Set.of("execute", "executeQuery", "commit", "rollback");

  private final Connection real;
  private final int cut;
  private int points;

  /** Each request has two points at which it can break. With a negative one, it never does. */
  CutConnection(Connection real, int cut) {
    this.real = real;
    this.cut = cut;
  }

  Connection connection() {
    return watched(Connection.class, real);
  }

  /** Returns how many points it has passed. */
  int points() {
    return points;
  }

  private <T> T watched(Class<T> type, Object target) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          pass(method);
          Object result;
          try {
            result = method.invoke(target, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
          pass(method);
          return result instanceof Statement ? watched(method.getReturnType(), result) : result;
        });
  }

  private void pass(Method method) throws SQLException {
    if (REQUESTS.contains(method.getName()) && points++ == cut) {
      real.abort(Runnable::run);
      throw new SQLException("the connection was cut", "08006");
    }
  }
}
