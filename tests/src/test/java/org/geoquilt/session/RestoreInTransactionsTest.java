package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks {@code system.restore_table} and the past beside open changes, one's own and others'. */
class RestoreInTransactionsTest {
  private static HistoryFixture history;
  private String good;
  private String restore;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(1));
  }

  @BeforeEach
  void fill() throws SQLException {
    good =
        history.commit(
            "ROLLBACK",
            "DROP TABLE IF EXISTS t, saved",
            "CREATE TABLE t AS SELECT 1 AS id, 77 AS area");
    restore = "CALL system.restore_table('t', '" + good + "')";
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t", "ALTER TABLE t ALTER id TYPE bigint", "DROP TABLE t", "$"})
  void testPastIgnoresTheTransactionsOwnChanges(String change) throws SQLException {
    history.commit(
        "DELETE FROM t", "BEGIN", change.replace("$", restore), "SET geoquilt.as_of = " + good);
    try {
      assertThat(history.admin().run("TABLE t")).containsExactly("1|77");
    } finally {
      history.commit("ROLLBACK");
    }
    history.commit("BEGIN", change.replace("$", restore), restore, "COMMIT");
    assertThat(history.admin().run("TABLE t")).containsExactly("1|77");
  }

  @Test
  void testSecondUndropConflicts() throws SQLException {
    history.commit("DROP TABLE t");
    try (SqlClient second = new SqlClient(history.cluster().connect())) {
      second.run("BEGIN; " + restore);
      history.commit(restore, "INSERT INTO t VALUES (2)");
      assertThat(second.failure("COMMIT")).isEqualTo("40001");
    }
    assertThat(history.admin().run("SELECT id FROM t ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void testRestoreRemovesNoRowThatACopyLacks() throws SQLException {
    try (SqlClient saver = new SqlClient(history.cluster().connect())) {
      saver.run("BEGIN; CREATE TABLE saved AS TABLE t");
      history.commit("INSERT INTO t VALUES (2)");
      assertThat(saver.failure(restore + "; COMMIT")).isEqualTo("40001");
    }
  }

  @Test
  void testRestoreWaitsForOpenWriters() throws SQLException {
    try (SqlClient writer = new SqlClient(history.cluster().connect())) {
      writer.run("BEGIN; UPDATE t SET area = 78");
      assertThat(history.admin().failure("SET LOCAL lock_timeout = 50; " + restore))
          .isEqualTo("55P03");
      writer.run("COMMIT");
    }
    history.commit(restore);
    assertThat(history.admin().run("TABLE t")).containsExactly("1|77");
  }

  @Test
  void testTemporaryTableIsRefused() throws SQLException {
    String now = history.commit("CREATE TEMPORARY TABLE results AS SELECT 1");
    assertThat(history.admin().failure("CALL system.restore_table('pg_temp.results', " + now + ")"))
        .isEqualTo("0A000");
    assertThat(history.admin().run("TABLE results")).containsExactly("1");
  }

  @Test
  void testTodaysFormulaDoesNotReplaceOldValues() throws SQLException {
    history.commit(
        "DROP TABLE t",
        "CREATE TABLE t (id int, area int GENERATED ALWAYS AS (id * 100) STORED)",
        restore);
    assertThat(history.admin().run("TABLE t")).containsExactly("1|77");
  }

  @Test
  void testOldRowsAreNotCheckedAgain() throws SQLException {
    String now =
        history.commit(
            "CREATE TABLE saved (due timestamptz CHECK (due >= now()))",
            "INSERT INTO saved VALUES (now())");
    history.commit("DROP TABLE saved", "CALL system.restore_table('saved', " + now + ")");
    assertThat(history.admin().failure("INSERT INTO saved TABLE saved")).isEqualTo("23514");
  }

  @Test
  void testAddedReferenceSystemWorksInThePast() throws SQLException {
    String added =
        history.commit(
            "INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900001, '+proj=utm +zone=32 +datum=WGS84')");
    assertThat(
            history.read(
                added, "SELECT round(ST_X(ST_Transform(ST_Point(9, id, 4326), 900001))) FROM t"))
        .containsExactly("500000");
  }
}
