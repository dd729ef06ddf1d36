package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that is never stored uses up no serial column, and no number repeats one that is. */
@Tag("slow")
class GivenSerialsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String DRAW = "INSERT INTO t DEFAULT VALUES RETURNING id";
  private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    ann.run(
        "DROP TABLE IF EXISTS t, u; CREATE TABLE t (id serial); CREATE TABLE u AS SELECT 1 AS n");
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1000000)",
        "INSERT INTO t VALUES (2147483646)",
        "SET geoquilt.small_write_rows = 0; INSERT INTO t SELECT n + 2147483000 FROM u"
      })
  void aFarValueMovesTheCounterOnlyIfItIsCommitted(String giving) throws SQLException {
    ann.run("BEGIN; " + giving);
    assertThat(ann.run(DRAW)).containsExactly("1");
    ann.run("ROLLBACK; BEGIN; " + giving);
    assertThat(ann.run(DRAW)).containsExactly("2");
    ann.run("COMMIT");
    assertThat(ann.run(DRAW)).isEqualTo(ann.run("SELECT max(id) FROM t"));
    assertThat(ann.run("SELECT count(DISTINCT id) FROM t")).containsExactly("3");
  }

  @Test
  void numbersPassOverTheValuesInTheirWay() throws SQLException {
    ann.run("BEGIN; INSERT INTO t VALUES (1), (3), (270000), (2000000000)");
    ann.run("ALTER TABLE t ADD n int; INSERT INTO t (n) SELECT generate_series(1, 300000)");
    assertThat(ann.run("SELECT count(DISTINCT id), count(*) FILTER (WHERE id > 1e6) FROM t"))
        .containsExactly("300004|1");
  }

  @Test
  void theCounterDoesNotGoBackWhenAnAlteredCopyIsCommitted() throws SQLException {
    try (SqlClient bob = new SqlClient(CLUSTER.connect())) {
      ann.run("BEGIN; ALTER TABLE t ADD a int; ALTER TABLE t ADD b int");
      bob.run("SELECT setval('t_id_seq', 5000)");
      ann.run("COMMIT");
      assertThat(bob.run(DRAW)).containsExactly("5001");
    }
    ann.run("INSERT INTO t VALUES (9000); DELETE FROM t; ALTER TABLE t ADD c int");
    assertThat(ann.run(DRAW)).containsExactly("9001");
  }

  @Test
  @Tag("slow")
  void aCommitThatConflictsMovesNoCounter() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER);
        SqlClient bob = new SqlClient(CLUSTER.connect())) {
      ann.run("BEGIN; INSERT INTO t VALUES (2147483647); DELETE FROM u");
      bob.run("DELETE FROM u");
      assertThat(ann.failure("COMMIT")).isEqualTo("40001");
      assertThat(bob.run(DRAW)).containsExactly("1");
    }
  }

  @Test
  void norWhenAnAlterationIsRolledBack() throws SQLException {
    ann.run("BEGIN; ALTER TABLE t ADD a int; ALTER TABLE t ADD b int");
    assertThat(ann.run(DRAW)).containsExactly("1");
    ann.run("ROLLBACK");
    assertThat(ann.run(DRAW)).containsExactly("2");
    ann.run("BEGIN; SAVEPOINT s; ALTER TABLE t ADD a int; SELECT setval('t_id_seq', 500)");
    ann.run("ROLLBACK TO s; ALTER TABLE t ADD a int");
    assertThat(ann.run(DRAW)).containsExactly("501");
    try (SqlClient bob = new SqlClient(CLUSTER.connect())) {
      bob.run("SELECT setval('t_id_seq', 900)");
    }
    assertThat(ann.run(DRAW)).containsExactly("901");
    ann.run("COMMIT");
    assertThat(ann.run(DRAW)).containsExactly("902");
  }

  @Test
  void aSetvalThatHasNotSeenAnAlterationCounts() throws SQLException {
    try (SqlClient bob = new SqlClient(CLUSTER.connect())) {
      ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO u VALUES (2)");
      bob.run("ALTER TABLE t ADD a int");
      ann.run("SELECT setval('t_id_seq', 500); COMMIT");
      assertThat(bob.run(DRAW)).as("after the setval").containsExactly("501");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT setval('t_id_seq', 3000000000)",
        "SELECT setval('t_id_seq', 3000000000); ALTER TABLE t ADD a int",
        "INSERT INTO t VALUES (3000000000)"
      })
  void aWideningThatIsRolledBackLeavesNumbersToDraw(String beyond) throws SQLException {
    String widening = "ALTER TABLE t ALTER id TYPE bigint; " + beyond;
    ann.run("BEGIN; " + widening + "; ROLLBACK");
    assertThat(ann.run(DRAW)).containsExactly("1");
    ann.run("BEGIN; SAVEPOINT s; " + widening + "; ROLLBACK TO s");
    assertThat(ann.run(DRAW)).containsExactly("2");
    ann.run(widening + "; COMMIT");
    assertThat(ann.run(DRAW)).containsExactly("3000000001");
  }

  @Test
  void theCounterOutlivesTheTableThatWasCopied() throws SQLException {
    ann.run("SELECT setval('t_id_seq', 70)");
    ann.run("ALTER TABLE t ADD a int");
    CLUSTER.catalog().trim();
    assertThat(ann.run("SELECT sql FROM system.definitions WHERE kind = 'sequence'"))
        .contains("SELECT setval('\"t_id_seq\"', 70, true)");
    assertThat(ann.run(DRAW)).containsExactly("71");
  }

  @Test
  void aWidenedColumnCountsOnPastTheOldType() throws SQLException {
    ann.run("SELECT setval('t_id_seq', 2147483646); BEGIN; ALTER TABLE t ALTER id TYPE bigint");
    assertThat(ann.run(DRAW)).containsExactly("2147483647");
    assertThat(ann.run(DRAW)).containsExactly("2147483648");
    ann.run(
        "SAVEPOINT s; ALTER TABLE t ADD b int; "
            + DRAW
            + "; ROLLBACK TO s; ALTER TABLE t ADD a int");
    assertThat(ann.run(DRAW)).containsExactly("2147483650");
    ann.run("DELETE FROM t; COMMIT");
    assertThat(ann.run(DRAW)).containsExactly("2147483651");
  }
}
