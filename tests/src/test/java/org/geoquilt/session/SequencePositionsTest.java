package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.KnownBug;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequence counts as one through restarts, rollbacks and the values that clients store. */
class SequencePositionsTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String DRAW = "INSERT INTO t DEFAULT VALUES RETURNING id";
  private static final String ALTER = "ALTER SEQUENCE t_id_seq ";

  @AutoClose private SqlClient ann;
  @AutoClose private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id serial, n int)");
    ann.run("INSERT INTO t (n) VALUES (1), (2), (3)");
  }

  @Test
  void testOlderSnapshotDrawsFromAndSetsTheRestartedSequence() throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
    bob.run(ALTER + "RESTART 10");
    bob.run(DRAW);

    assertThat(ann.run("SELECT nextval('t_id_seq')")).containsExactly("11");
    assertThat(ann.run(DRAW)).containsExactly("12");
    ann.run("SELECT setval('t_id_seq', 1000); COMMIT");
    assertThat(bob.run(DRAW)).containsExactly("1001");
  }

  @Test
  void testValueGivenByOlderSnapshotMovesTheRestartedSequence() throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (50)");
    ForgetfulKeeper.runPastLocks(CLUSTER, bob, ALTER + "RESTART 10");
    ann.run("COMMIT");

    assertThat(bob.run(DRAW)).containsExactly("51");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t RESTART IDENTITY", ALTER + "RESTART 4"})
  void testOpenRestartFailsIfItWouldRepeatNumbersDrawnSince(String restart) throws SQLException {
    ann.run("BEGIN; " + restart);
    ForgetfulKeeper.runPastLocks(CLUSTER, bob, DRAW);

    assertThatThrownBy(() -> ann.run("COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(bob.run(DRAW)).containsExactly("5");
  }

  @Test
  void testOpenRestartBeyondTheNumbersDrawnSinceCommits() throws SQLException {
    ann.run("BEGIN; " + ALTER + "RESTART 100");
    ForgetfulKeeper.runPastLocks(CLUSTER, bob, DRAW);
    ann.run("COMMIT");

    assertThat(bob.run(DRAW)).containsExactly("100");
  }

  /** One row commits in an epoch, and 5,000 rows commit by themselves. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void testRestartedSequencePassesTheNumbersOfAnOpenLoad(int rows) throws SQLException {
    ann.run("BEGIN; INSERT INTO t (n) SELECT generate_series(1, " + rows + ")");
    ForgetfulKeeper.runPastLocks(CLUSTER, bob, ALTER + "RESTART 4");
    ann.run("COMMIT");

    assertThat(bob.run(DRAW)).containsExactly(String.valueOf(4 + rows));
  }

  @Test
  void testOpenLoadFailsIfTheRestartedSequenceHasRepeatedItsNumber() throws SQLException {
    ann.run("BEGIN; " + DRAW);
    ForgetfulKeeper.runPastLocks(CLUSTER, bob, ALTER + "RESTART 4");
    bob.run(DRAW);

    assertThatThrownBy(() -> ann.run("COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @Test
  void testOpenLoadCommitsBesideARestartBeyondItsNumbers() throws SQLException {
    ann.run("BEGIN; " + DRAW);
    ForgetfulKeeper.runPastLocks(CLUSTER, bob, ALTER + "RESTART 100");
    bob.run(DRAW);
    ann.run(DRAW + "; COMMIT");

    assertThat(bob.run("SELECT id FROM t WHERE id > 3 ORDER BY 1"))
        .containsExactly("4", "100", "101");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MAXVALUE 9999; SELECT setval('t_id_seq', 1)",
        "INCREMENT 1; SELECT setval('t_id_seq', 1)",
        "INCREMENT -1; SELECT nextval('t_id_seq')",
        "MAXVALUE 3 CYCLE; " + DRAW
      })
  void testRollbackOfAlterationUndoesTheMovesBack(String change) throws SQLException {
    ann.run("BEGIN; " + ALTER + change + "; ROLLBACK");

    assertThat(ann.run(DRAW)).containsExactly("4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TRUNCATE t RESTART IDENTITY | (1), (2) | 3
          DELETE FROM t; SELECT setval('t_id_seq', 1, false) | (1), (2) | 3
          ALTER SEQUENCE t_id_seq INCREMENT 2 | (5), (8) | 9
          ALTER SEQUENCE t_id_seq CYCLE | (4), (5) | 6
          ALTER SEQUENCE t_id_seq INCREMENT -1 MINVALUE -9999 RESTART -1 | (-1), (-2) | -3
          ALTER SEQUENCE t_id_seq MINVALUE -9 RESTART -9 | (-9), (-8) | -7
          """)
  void testStoredValuesMoveTheSequence(String before, String values, String next)
      throws SQLException {
    for (String between : List.of("COMMIT", "SELECT 1")) {
      ann.run("DROP TABLE t; CREATE TABLE t (id serial); INSERT INTO t VALUES (1), (2), (3)");
      ann.run(before);
      ann.run("BEGIN; INSERT INTO t VALUES " + values + "; " + between);

      assertThat(ann.run(DRAW)).as(between).containsExactly(next);
    }
  }

  @Test
  void testUpdateMovesTheSequenceOnlyIfItAssignsTheColumn() throws SQLException {
    ann.run("INSERT INTO t VALUES (1000000); SELECT setval('t_id_seq', 3)");
    ann.run("UPDATE t SET n = 0");
    ann.run("ALTER TABLE t ALTER n TYPE bigint");
    assertThat(ann.run(DRAW)).containsExactly("4");

    ann.run("UPDATE t SET id = 5 WHERE id = 4");
    assertThat(ann.run(DRAW)).containsExactly("6");
  }

  @Test
  @KnownBug(name = "appends-can-conflict", failsWith = "restarted the sequence")
  void testAppendThatCallsNextvalCommitsBesideARestart() throws SQLException {
    ann.run("BEGIN; CREATE TABLE other (id int); INSERT INTO other VALUES (nextval('t_id_seq'))");
    try {
      bob.run("SET lock_timeout = 1; " + ALTER + "RESTART 4; " + DRAW);
    } catch (SQLException waited) {
      assertThat(waited.getSQLState()).isEqualTo("55P03");
    }

    assertThat(ann.run("COMMIT; TABLE other")).containsExactly("4");
  }
}
