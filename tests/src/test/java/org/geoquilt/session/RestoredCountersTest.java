package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a restored table's sequence gives none of its numbers again. */
class RestoredCountersTest {
  private static HistoryFixture history;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(1));
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  @ParameterizedTest
  @CsvSource({"1, SELECT 1", "-1, SELECT 1", "1, DROP TABLE t", "1, CALL system.forget_history()"})
  void testNumbersBetweenTwoRestartsAreNotGivenAgain(int step, String then) throws SQLException {
    history.commit(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (INCREMENT " + step + "), v int)",
        "INSERT INTO t (v) VALUES (1), (2)",
        "CALL system.create_snapshot('s')",
        "ALTER SEQUENCE t_id_seq RESTART WITH " + 3 * step,
        "INSERT INTO t (v) VALUES (3), (4)",
        "TRUNCATE t RESTART IDENTITY",
        then,
        "CALL system.restore_table('t', 's')",
        "CALL system.release_snapshot('s')");

    assertThat(history.admin().run("INSERT INTO t (v) VALUES (5) RETURNING id"))
        .containsExactly(Integer.toString(5 * step));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void testNumbersFromBeforeASetvalAreNotGivenAgain(int step) throws SQLException {
    String version =
        history.commit(
            "DROP TABLE IF EXISTS t; CREATE SEQUENCE codes INCREMENT " + step,
            "CREATE TABLE t (code text DEFAULT 'N' || nextval('codes'), v int)",
            "ALTER SEQUENCE codes OWNED BY t.code; INSERT INTO t (v) VALUES (1), (2)");
    history.commit(
        "DELETE FROM t",
        "SELECT setval('codes', " + step + ", false)",
        "CALL system.restore_table('t', " + version + ")");

    assertThat(history.admin().run("INSERT INTO t (v) VALUES (3) RETURNING code"))
        .containsExactly("N" + 3 * step);
  }

  @Test
  void testSetvalFromBeforeTheVersionStays() throws SQLException {
    String version =
        history.commit(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id serial); INSERT INTO t VALUES (2147483647)",
            "DELETE FROM t",
            "SELECT setval('t_id_seq', 1, false)",
            "INSERT INTO t DEFAULT VALUES");
    history.commit("DELETE FROM t", "CALL system.restore_table('t', " + version + ")");

    assertThat(history.admin().run("INSERT INTO t DEFAULT VALUES RETURNING id"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"INCREMENT 1, 7, 8", "INCREMENT -1, -7, -8", "MINVALUE -100, -99, -98"})
  void testNumbersOfAnExpiredRestartAreNotGivenAgain(String options, int given, String next)
      throws SQLException {
    history.commit(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (" + options + "))",
        "CALL system.create_snapshot('s')",
        "ALTER SEQUENCE t_id_seq RESTART WITH " + given,
        "INSERT INTO t DEFAULT VALUES",
        "TRUNCATE t RESTART IDENTITY",
        "TRUNCATE t RESTART IDENTITY",
        "CALL system.forget_history()",
        "CALL system.restore_table('t', 's')",
        "CALL system.release_snapshot('s')");

    assertThat(history.admin().run("INSERT INTO t DEFAULT VALUES RETURNING id"))
        .containsExactly(next);
  }
}
