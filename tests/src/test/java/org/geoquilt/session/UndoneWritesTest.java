package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.UUID;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a savepoint, the rows of a retry are bad exactly if they were in its first attempt. */
class UndoneWritesTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  private final String begin =
      "SET geoquilt.load_label = '" + UUID.randomUUID() + "'; BEGIN; SAVEPOINT s";
  private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann =
        new SqlClient(
            DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=extendedForPrepared"));
    ann.run("DROP TABLE IF EXISTS t, u");
    ann.run("CREATE TABLE t (n int CONSTRAINT c CHECK (n >= 0)); CREATE TABLE u (n int)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  private void copyFails(String lines, String state) throws SQLException {
    assertThatThrownBy(() -> ann.copy("t", lines)).hasFieldOrPropertyWithValue("SQLState", state);
    ann.run("ROLLBACK TO s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t",
        "ALTER TABLE t DROP CONSTRAINT c; ALTER TABLE t ALTER n TYPE text",
        "ALTER TABLE t ADD m int",
        "SELECT 1"
      })
  void aCopyFailsAgainOnItsLinesWhateverBecameOfItsTable(String last) throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(begin);
      copyFails("1\nx\n" + "2\n".repeat(100_000), "22P02");
      copyFails("1\n-1\n", "23514");
      assertThat(ann.copy("t", "1\n2\n")).isEqualTo(2);
      ann.run("INSERT INTO u TABLE t; " + last + "; COMMIT");
    }
    assertThat(ann.run("TABLE u")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void goodRowsDoNotFailOnARuleThatTheFirstAttemptAddedLater() throws SQLException {
    String rest = "; UPDATE t SET n = n + 5; ALTER TABLE t ADD CHECK (n > 5); COMMIT";
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(begin);
      assertThat(ann.failure("INSERT INTO t VALUES (-1)")).isEqualTo("23514");
      ann.run("ROLLBACK TO s; INSERT INTO t VALUES (1)" + rest);
    }
    assertThat(ann.failure(begin + "; INSERT INTO t VALUES (2)" + rest)).isEqualTo("42710");
    assertThat(ann.run("TABLE t")).containsExactly("6");
  }

  @Test
  void badRowsBeyondThoseThatALabelKeepsFailByThemselves() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(begin);
      for (int bad = 1; bad <= 20; bad++) {
        copyFails("x" + bad + "\n", "22P02");
        assertThat(ann.failure("INSERT INTO t VALUES (-" + bad + ")")).isEqualTo("23514");
        ann.run("ROLLBACK TO s");
      }
      ann.run("INSERT INTO t VALUES (1); COMMIT");
    }
    assertThat(ann.run("TABLE t")).containsExactly("1");
  }
}
