package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** A cluster with an administrator, the analyst ann, who has a schema, and the loader leo. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RightsFixture {
  private final List<SqlClient> opened = new ArrayList<>();
  final TestCluster cluster;
  SqlClient administrator;
  SqlClient ann;
  SqlClient leo;

  RightsFixture(TestCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeAll
  void createUsers() throws SQLException {
    try (SqlClient first = new SqlClient(cluster.connect())) {
      first.run(
          "CREATE USER ann PASSWORD 'secret'; CREATE USER leo PASSWORD 'secret' IN ROLE loader");
      first.run("CREATE SCHEMA ann AUTHORIZATION ann");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    administrator = new SqlClient(cluster.connect());
    opened.add(administrator);
    ann = logIn("ann", 1);
    leo = logIn("leo", 1);
  }

  @AfterEach
  void disconnect() throws SQLException {
    while (!opened.isEmpty()) {
      opened.removeLast().close();
    }
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  SqlClient logIn(String user, int gateway) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + cluster.port(gateway) + "/geoquilt";
    opened.add(new SqlClient(DriverManager.getConnection(url, user, "secret")));
    return opened.getLast();
  }

  /** Makes a table of a crow's nest and a rare eagle's. */
  void createNests(String table) throws SQLException {
    administrator.run(
        """
        CREATE TABLE %s AS SELECT * FROM (VALUES
          (1, 'crow', false, ST_Point(1, 1)), (2, 'eagle', true, ST_Point(7.123, 7.456))
        ) v (id, species, rare, geom)
        """
            .formatted(table));
  }

  /** Makes such a table, which ann may read under a policy named p with this condition. */
  void createNests(String table, String condition) throws SQLException {
    createNests(table);
    administrator.run(
        """
        ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON %1$s USING (%2$s);
        GRANT SELECT ON %1$s TO ann
        """
            .formatted(table, condition));
  }

  static void assertFails(String state, SqlClient client, String sql) {
    assertThatThrownBy(() -> client.run(sql), "%s", sql)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }

  static void assertDenied(SqlClient client, String sql) {
    assertFails("42501", client, sql);
  }
}
