package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Validation alone keeps keys unique and upserts right, when no lock protects them. */
class LostLocksTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(2);
  private static final String UPSERT = "INSERT INTO t VALUES (1, 'wanted') ON CONFLICT (id) ";
  private static final String IF_CHANGED =
      "DO UPDATE SET v = excluded.v WHERE t.v IS DISTINCT FROM excluded.v";

  @AutoClose private SqlClient ann;
  @AutoClose private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ForgetfulKeeper.takeOver(CLUSTER);
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS t;
        CREATE TABLE t (id int PRIMARY KEY, v text UNIQUE);
        INSERT INTO t VALUES (1, 'wanted'), (2, 'second')
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "(5, 'ann') # DELETE FROM t WHERE id = 5",
        "(5, 'ann') # UPDATE t SET id = id + ascii(v) WHERE id = 5",
        "(5, 'ann') # TABLE t",
        "(5, 'ann') # INSERT INTO t VALUES (5, 'x') ON CONFLICT (id) DO UPDATE SET v = NULL",
        "(6, 'bob') # DELETE FROM t WHERE v = 'bob'",
        "(5, 'ann') ON CONFLICT DO NOTHING; TABLE t # DELETE FROM t WHERE id = 5"
      })
  void testBlockNeverSeesOneKeyTwice(String row, String next) throws SQLException {
    ann.run("BEGIN; INSERT INTO t VALUES " + row);
    bob.run("INSERT INTO t VALUES (5, 'bob')");
    assertThat(ann.failure(next)).isEqualTo("23505");
    assertThat(bob.run("SELECT * FROM t WHERE id > 2")).containsExactly("5|bob");
  }

  /** After 23505 a client would go back to its savepoint, and blame the statement's own key. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING (VALUES (12)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)",
        "INSERT INTO t VALUES (12) ON CONFLICT (id) DO NOTHING",
        "INSERT INTO t SELECT max(id) + 1 FROM t",
        "UPDATE t SET id = 12 WHERE id = 2",
        "TABLE t"
      })
  void testStatementUnderASavepointIsNotBlamedForAnEarlierKey(String next) throws SQLException {
    ann.run("BEGIN; INSERT INTO t VALUES (5, 'ann'); SAVEPOINT s");
    bob.run("INSERT INTO t VALUES (5, 'bob')");
    assertThat(ann.failure(next)).isEqualTo("40001");
    assertThat(ann.failure("ROLLBACK TO s; COMMIT")).isIn("23505", "40001");
  }

  @Test
  void testKeyThatIsFreeAgainIsNoConflict() throws SQLException {
    ann.run("BEGIN; INSERT INTO t VALUES (5, 'ann')");
    bob.run("INSERT INTO t VALUES (5, 'bob')");
    bob.run("UPDATE t SET id = 6 WHERE id = 5");
    assertThat(ann.run("SELECT * FROM t WHERE id > 2 ORDER BY id; COMMIT"))
        .containsExactly("5|ann", "6|bob");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM t, DO NOTHING",
    "TRUNCATE t, DO NOTHING",
    "DELETE FROM t, " + IF_CHANGED,
    "UPDATE t SET v = NULL, " + IF_CHANGED
  })
  void testRepeatableReadSkipsNoRowThatIsGone(String change, String action) throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
    bob.run(change);
    assertThat(ann.failure(UPSERT + action)).isEqualTo("40001");
  }

  /** The second kind of load commits by itself, and not in an epoch. */
  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO t VALUES (3); TABLE t; "})
  void testCommitFailsIfComparedRowHasChanged(String before) throws SQLException {
    ann.run("BEGIN; " + before + UPSERT + IF_CHANGED);
    bob.run("UPDATE t SET v = 'other' WHERE id = 1");
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "UPDATE t SET v = v WHERE id = 1; "})
  void testChangesOfOtherRowsDoNotFailTheCommit(String before) throws SQLException {
    ann.run("BEGIN; " + before + UPSERT + IF_CHANGED + "; " + UPSERT + IF_CHANGED);
    ann.run("SAVEPOINT s; INSERT INTO t VALUES (2, 'second') ON CONFLICT (id) " + IF_CHANGED);
    ann.run("ROLLBACK TO s");
    bob.run("DELETE FROM t WHERE id = 2");
    ann.run("COMMIT");
    assertThat(bob.run("TABLE t")).containsExactly("1|wanted");
  }

  @Test
  void testRowThatDoNothingSkippedMayChangeAfterTheStatement() throws SQLException {
    ann.run("BEGIN; " + UPSERT + "DO NOTHING");
    bob.run("UPDATE t SET v = 'other' WHERE id = 1");
    ann.run("UPDATE t SET v = v || '!' WHERE id = 1; COMMIT");
    assertThat(bob.run("SELECT v FROM t WHERE id = 1")).containsExactly("other!");
  }
}
