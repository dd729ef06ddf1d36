package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.geoquilt.KnownBug;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What ends without an error has stored what PostgreSQL would, and what fails has stored nothing.
 */
class CommitAnswersTest {
  private static final TestCluster CLUSTER = new TestCluster(2);

  private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS nests, incoming;
        CREATE TABLE nests (id int NOT NULL, geom geometry);
        CREATE TABLE incoming (LIKE nests);
        INSERT INTO incoming VALUES (9, NULL)
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void aDriverThatGoesBackToASavepointUnaskedCommitsTheRest() throws SQLException {
    try (Connection connection = DriverManager.getConnection(CLUSTER.url(1) + "&autosave=always")) {
      SqlClient careful = new SqlClient(connection);
      connection.setAutoCommit(false);
      careful.run("INSERT INTO nests VALUES (1, NULL)");
      assertThat(careful.failure("INSERT INTO nests VALUES (NULL, NULL)")).isEqualTo("23502");
      connection.commit();
      assertThat(ann.run("SELECT id FROM nests")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROLLBACK TO unmarked",
        "SELECT 1 / 0",
        "SELECT * FROM missing",
        "INSERT INTO nests VALUES (NULL, NULL)",
        "SELECT * FROM nests FOR UPDATE",
        "SELECT pg_advisory_lock(1)",
        "DELETE FROM nests WHERE ctid = '(0,1)'",
        "SELECT n.xmin FROM nests n",
        "SELECT attcacheoff FROM pg_attribute",
        "SELECT * FROM pg_catalog.pg_largeobject",
        "SELECT * FROM pg_largeobject",
        "INSERT INTO geometry_columns (srid) VALUES (900001)",
        "INSERT INTO nests VALUES (2, 'POINT(1 NaN)')"
      })
  void testCommitOfFailedBlockWithWritesFails(String refused) throws SQLException {
    ann.run("BEGIN; INSERT INTO nests VALUES (1, NULL); SAVEPOINT marked");
    assertThat(ann.failure(refused)).isNotNull();
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
    assertThat(ann.run("TABLE nests")).isEmpty();

    ann.run("BEGIN; SAVEPOINT marked");
    assertThat(ann.failure(refused)).isNotNull();
    assertThat(ann.failure("INSERT INTO nests VALUES (1, NULL)")).isEqualTo("25P02");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
  }

  @Test
  void testReadOnlyBlockHasNoWritesToLose() throws SQLException {
    ann.run("BEGIN READ ONLY");
    assertThat(ann.failure("DELETE FROM incoming")).isEqualTo("25006");
    assertThat(ann.failure("DELETE FROM incoming")).isEqualTo("25P02");
    ann.run("COMMIT");

    ann.run("BEGIN; INSERT INTO nests VALUES (1, NULL); SET TRANSACTION READ ONLY");
    assertThat(ann.failure("DELETE FROM incoming")).isEqualTo("25006");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
  }

  @Test
  void aMessageThatFailsHasDiscardedNothing() throws SQLException {
    try (SqlClient bob =
        new SqlClient(DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=simple"))) {
      bob.run("CREATE TEMP TABLE own AS SELECT 1");
      assertThat(bob.failure("DISCARD ALL; SELECT 1 / 0")).isEqualTo("25001");
      assertThat(bob.run("TABLE own")).containsExactly("1");
    }
  }

  @Test
  void testCommitOfFailedBlockThatOnlyReadSucceeds() throws SQLException {
    ann.run("BEGIN; INSERT INTO nests VALUES (1, NULL)");
    assertThat(ann.failure("ROLLBACK TO marked")).isEqualTo("3B001");
    ann.run("ROLLBACK; BEGIN; TABLE nests");
    assertThat(ann.failure("SELECT pg_advisory_lock(1)")).isNotNull();
    ann.run("COMMIT");
  }

  @Test
  void testCommitFailsAgainUntilClientKnowsOfLoss() throws SQLException {
    try (SqlClient bob = new SqlClient(CLUSTER.connect());
        ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; DELETE FROM incoming");
      bob.run("UPDATE incoming SET id = 8");
    }
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
    ann.run("INSERT INTO nests VALUES (1, NULL)");
    ann.run("COMMIT");
    assertThat(ann.run("SELECT id FROM nests")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void anAppendIsNotCommittedByAMessageThatFails(String mode) throws SQLException {
    String append = "CALL system.append('incoming', 'nests')";
    try (SqlClient bob =
        new SqlClient(DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=" + mode))) {
      assertThat(bob.failure(append + "; SELECT 1 / 0")).isNotNull();
      assertThat(ann.run("SELECT id FROM nests")).isEmpty();
      bob.run("SET geoquilt.load_label = '" + mode + "'; " + append);
      assertThat(ann.run("SELECT id FROM nests")).containsExactly("9");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER USER %s NOLOGIN", "DROP USER %s"})
  void aCommitIsReportedThoughItsUserIsLockedOutByThen(String change) throws SQLException {
    String user = "leaver" + change.length();
    ann.run("CREATE USER " + user + " PASSWORD 'a long secret'; GRANT administrator TO " + user);
    String url = CLUSTER.url(1) + "&preferQueryMode=simple&password=a+long+secret&user=" + user;
    try (SqlClient leaver = new SqlClient(DriverManager.getConnection(url))) {
      leaver.run("BEGIN; " + change.formatted(user));
      try {
        leaver.run("COMMIT");
      } catch (SQLException lost) {
        assertThat(lost.getSQLState()).as("only a lost connection").isEqualTo("08006");
      }
    }
    assertThatThrownBy(() -> DriverManager.getConnection(url)).isInstanceOf(SQLException.class);
  }

  /** A pooler replays each client's application_name when it hands a connection on. */
  @Test
  void testLostBlockFailsOnlyTheCommitsOfItsOwnApplication() throws SQLException {
    ann.run("SET application_name = editor");
    loseBlock();

    ann.run("SET application_name = reports; COMMIT");

    ann.run("SET application_name = editor");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
  }

  @Test
  void testLostBlockThatHasRenamedItsApplicationStillFailsItsCommit() throws SQLException {
    ann.run("BEGIN; SET LOCAL application_name = step; SAVEPOINT s");
    assertThat(ann.failure("INSERT INTO nests VALUES (NULL, NULL)")).isEqualTo("23502");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
  }

  @Test
  void testRollbackOfABlockWithoutSavepointsEndsItsLoss() throws SQLException {
    ann.run("BEGIN");
    assertThat(ann.failure("INSERT INTO nests VALUES (NULL, NULL)")).isEqualTo("23502");
    ann.run("ROLLBACK");
    ann.run("COMMIT");

    // This client shows that it takes the block for open.
    assertThat(ann.failure("SAVEPOINT s")).isEqualTo("25P01");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
  }

  /** This is all that the server sees of two clients of one application behind a pooler. */
  @Test
  @KnownBug(name = "failed-commit-is-repeated-behind-a-pooler", failsWith = "an earlier error")
  void testLostBlockSparesTheNextClientOfAPooler() throws SQLException {
    loseBlock();
    assertThatCode(() -> ann.run("COMMIT")).doesNotThrowAnyException();
  }

  private void loseBlock() throws SQLException {
    ann.run("BEGIN");
    assertThat(ann.failure("INSERT INTO nests VALUES (NULL, NULL)")).isEqualTo("23502");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
  }
}
