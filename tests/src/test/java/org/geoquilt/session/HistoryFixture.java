package org.geoquilt.session;

import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.Assertions;
import org.geoquilt.node.TestCluster;

/** A cluster with an administrator's session, for the tests of history. */
record HistoryFixture(TestCluster cluster, SqlClient admin) implements AutoCloseable {
  HistoryFixture(TestCluster cluster) throws SQLException {
    this(cluster, new SqlClient(cluster.connect()));
  }

  /** Runs each statement in a transaction of its own, and returns the version after them. */
  String commit(String... statements) throws SQLException {
    for (String statement : statements) {
      admin.run(statement);
    }
    return admin.run("SELECT version FROM system.history").getFirst();
  }

  /** Runs a query as of a point in history, in a new session. */
  List<String> read(String point, String query) throws SQLException {
    return readAs("geoquilt", point, query);
  }

  List<String> readAs(String role, String point, String query) throws SQLException {
    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.run("SET ROLE %s; SET geoquilt.as_of = '%s'".formatted(role, point));
      return reader.run(query);
    }
  }

  /** Returns the SQLSTATE of such a query, which must fail. */
  String failureAs(String role, String point, String query) {
    return Assertions.catchThrowableOfType(SQLException.class, () -> readAs(role, point, query))
        .getSQLState();
  }

  @Override
  public void close() throws SQLException {
    try (cluster) {
      admin.close();
    }
  }
}
