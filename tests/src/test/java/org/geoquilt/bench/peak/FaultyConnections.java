package org.geoquilt.bench.peak;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Plants faults between a client and a sound server, by changing what its statements do. */
final class FaultyConnections {
  /** Runs SQL in the way that the client asked for, and returns what JDBC returns. */
  interface Server {
    Object run(String sql) throws SQLException;
  }

  /** Decides what becomes of each statement but {@code COPY}. */
  interface Plant {
    Object run(String sql, Server server) throws SQLException;
  }

  private FaultyConnections() {}

  static Gateways plant(Gateways sound, Plant plant) {
    return new Gateways(
        sound.count(), gateway -> wrap(sound.connector().open(gateway), plant), sound.failover());
  }

  private static Connection wrap(Connection connection, Plant plant) {
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          Object result = invoke(method, connection, arguments);
          return result instanceof Statement statement ? wrap(statement, plant) : result;
        });
  }

  private static Statement wrap(Statement statement, Plant plant) {
    return Reflection.newProxy(
        Statement.class,
        (_, method, arguments) ->
            method.getName().startsWith("execute")
                ? plant.run((String) arguments[0], sql -> invoke(method, statement, sql))
                : invoke(method, statement, arguments));
  }

  private static Object invoke(Method method, Object target, Object... arguments)
      throws SQLException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof SQLException error ? error : new SQLException(e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
