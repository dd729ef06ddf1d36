package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PREPARE, EXECUTE and LOCK, as {@code pg_dump} and scripts use them. */
class PreparedSqlTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void testExecute(String mode) throws SQLException {
    try (SqlClient client =
        new SqlClient(DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=" + mode))) {
      client.run("CREATE TEMP TABLE t (n int, s text)");
      client.run("PREPARE put AS INSERT INTO t VALUES ($1, $2)");
      client.run("PREPARE get(bigint) AS SELECT s, $1 / 2 FROM t WHERE n = $1");
      client.run("EXECUTE put(1 + 2, 'it''s'); EXECUTE put('4', NULL)");
      assertThat(client.run("EXECUTE get(3.0)")).containsExactly("it's|1");
      assertThat(client.failure("EXECUTE get")).isEqualTo("42601");
      assertThat(client.failure("EXECUTE get('x')")).isEqualTo("22P02");
      assertThat(client.failure("PREPARE get AS SELECT 1")).isEqualTo("42P05");
      assertThat(client.failure("PREPARE bad AS TABLE missing")).isEqualTo("42P01");
      client.run("DEALLOCATE get");
      assertThat(client.failure("EXECUTE get(3)")).isEqualTo("26000");
    }
  }

  @Test
  void testOnlyTheWeakestLockIsGranted() throws SQLException {
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      client.run("CREATE TEMP TABLE t (n int)");
      client.run("BEGIN READ ONLY; LOCK TABLE t IN ACCESS SHARE MODE; COMMIT");
      assertThat(client.failure("LOCK missing IN ACCESS SHARE MODE")).isEqualTo("42P01");
      assertThat(client.failure("LOCK t")).isEqualTo("0A000");
    }
  }
}
