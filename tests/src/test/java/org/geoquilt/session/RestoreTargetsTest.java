package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that {@code system.restore_table} puts old rows only where they belong. */
class RestoreTargetsTest {
  private static HistoryFixture history;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(1));
    history.commit("CREATE ROLE ann");
  }

  @AfterEach
  void empty() throws SQLException {
    history.commit(
        "RESET search_path; DROP SCHEMA IF EXISTS own CASCADE; DROP TABLE IF EXISTS t CASCADE");
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  @Test
  void testNameWithoutASchemaIsInPublic() throws SQLException {
    String version = history.commit("CREATE SCHEMA own; CREATE TABLE t AS SELECT 1 AS id");
    history.commit(
        "CREATE TABLE own.t AS SELECT 2 AS id; DELETE FROM t; SET search_path = own, public",
        "CALL system.restore_table('t', " + version + ")",
        "CALL system.restore_table('t', " + version + ", 'copy')");

    assertThat(history.admin().run("SELECT * FROM public.t a, own.t b, public.copy"))
        .containsExactly("1|2|1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 | GRANT SELECT ON t TO ann
          GRANT SELECT (id) ON t TO ann | GRANT SELECT (place) ON t TO ann
          SELECT 1 | CREATE VIEW v AS TABLE t; GRANT SELECT ON v TO ann
          ALTER TABLE t SET (audit_reads = true) | SELECT 1
          """)
  void testNamesakeThatGuardsLessGetsNoOldRows(String ofOld, String ofNew) throws SQLException {
    String version = history.commit("CREATE TABLE t AS SELECT 1 AS id, 2 AS place", ofOld);
    history.commit("DROP TABLE t; CREATE TABLE t (place int, id int)", ofNew);

    assertThatThrownBy(() -> history.commit("CALL system.restore_table('t', " + version + ")"))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
  }

  @Test
  void testNamesakeWithNoMoreReadersGetsTheOldRows() throws SQLException {
    String version = history.commit("CREATE TABLE t AS SELECT 1 AS id; GRANT SELECT ON t TO ann");
    history.commit(
        "DROP TABLE t; CREATE TABLE t (id int); GRANT SELECT (id), INSERT ON t TO ann",
        "CALL system.restore_table('t', " + version + ")");

    assertThat(history.readAs("ann", "", "TABLE t")).containsExactly("1");
  }

  @Test
  void testGrantsThatAnotherSchemaGuardedDoNotComeBack() throws SQLException {
    String version = history.commit("CREATE SCHEMA own; CREATE TABLE t AS SELECT 1 AS id");
    history.commit(
        "ALTER TABLE t SET SCHEMA own; GRANT SELECT ON own.t TO PUBLIC",
        "DROP TABLE own.t",
        "CALL system.restore_table('t', " + version + ")");

    assertThatThrownBy(() -> history.readAs("ann", "", "TABLE t"))
        .hasFieldOrPropertyWithValue("SQLState", "42501");
  }
}
