package org.geoquilt.session.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a session makes its gateway keep counts against its user. */
class SessionMemoryTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String USER = "hoarder";
  private SqlClient client;

  @BeforeAll
  static void addUser() throws SQLException {
    try (SqlClient administrator = new SqlClient(CLUSTER.connect())) {
      administrator.run("CREATE USER " + USER + " PASSWORD 'x' IN ROLE administrator");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(1) + "/geoquilt";
    client = new SqlClient(DriverManager.getConnection(url, USER, "x"));
  }

  @AfterEach
  void everythingIsGivenBack() throws SQLException {
    client.close();
    TestCluster.await(() -> SessionMemory.usedBy(USER) == 0);
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT repeat('x', 1000000) FROM generate_series(1, 9)",
        "WITH RECURSIVE r(t) AS (SELECT repeat('x', 1000000) UNION SELECT t FROM r) TABLE r"
      })
  void aCursorCountsWithItsPlan(String query) throws SQLException {
    client.run("DECLARE c CURSOR WITH HOLD FOR " + query);
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(1_000_000);
    client.run("CLOSE c");
    assertThat(SessionMemory.usedBy(USER)).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "CALL system.define('view', 'v', '%s')"})
  void aPreparedDefinitionCountsWithItsTokens(String form) throws SQLException {
    String sql = form.formatted("CREATE VIEW v AS SELECT 1" + ",1".repeat(1000));
    try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
      statement.getParameterMetaData();
      assertThat(SessionMemory.usedBy(USER)).isGreaterThan(100_000);
    }
  }
}
