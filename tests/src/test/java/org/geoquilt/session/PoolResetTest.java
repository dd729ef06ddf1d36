package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What pools send when they take a connection back. Some pass its error on to the caller, who would
 * take it for the failure of a write that has committed.
 */
class PoolResetTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          asyncpg       | SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL
          npgsql        | SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all(); DISCARD SEQUENCES; DISCARD TEMP
          sqlalchemy    | BEGIN; CLOSE ALL; RESET ALL; DISCARD TEMP; ROLLBACK
          pgbouncer     | DISCARD ALL
          pgbouncer_old | RESET ALL; SET SESSION AUTHORIZATION DEFAULT; UNLISTEN *; DEALLOCATE ALL
          hikari        | ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED; SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE; SET SESSION search_path TO DEFAULT
          """)
  void testResetSucceedsAfterWrite(String pool, String reset) throws SQLException {
    try (SqlClient client =
        new SqlClient(DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=simple"))) {
      client.run("CREATE TABLE " + pool + " AS SELECT 1 AS n");
      client.run(reset);
      assertThat(client.run("TABLE " + pool)).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SET SESSION AUTHORIZATION DEFAULT", "RESET SESSION AUTHORIZATION", "DISCARD ALL"})
  void testResetEndsTheRole(String reset) throws SQLException {
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      client.run("SET ROLE reader");
      assertThat(client.run("SELECT current_user")).containsExactly("reader");
      client.run(reset);
      assertThat(client.run("SELECT current_user")).containsExactly("geoquilt");
    }
  }

  @Test
  void testDiscardTempIsTransactional() throws SQLException {
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      client.run("CREATE TEMP TABLE own (id serial PRIMARY KEY); CREATE TEMP TABLE other (n int)");
      client.run("BEGIN; DISCARD TEMP; ROLLBACK");
      client.run("TABLE own");
      client.run("DISCARD TEMP");
      assertThat(client.failure("TABLE own")).isEqualTo("42P01");
      client.run("CREATE TEMP TABLE other (n int)");
    }
  }
}
