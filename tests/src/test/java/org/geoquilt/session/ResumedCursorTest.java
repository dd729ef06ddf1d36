package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cursor stops when a view or function that hides rows from its reader has changed. */
class ResumedCursorTest extends RightsFixture {
  ResumedCursorTest() {
    super(new TestCluster(1));
  }

  private void declare(String table) throws SQLException {
    createNests(table);
    administrator.run("CREATE ROLE %s_keeper".formatted(table));
    administrator.run(
        """
        CREATE FUNCTION $_shown(r boolean) RETURNS boolean RETURN true;
        CREATE VIEW $_inner AS SELECT * FROM $ WHERE $_shown(rare);
        CREATE VIEW $_view AS TABLE $_inner;
        GRANT SELECT ON $_view TO ann
        """
            .replace("$", table));
    for (SqlClient reader : List.of(ann, leo)) {
      reader.run(
          "BEGIN; DECLARE c CURSOR FOR SELECT id FROM %s_view ORDER BY id; FETCH c"
              .formatted(table));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          invoked   | ALTER VIEW $_inner SET (security_invoker)
          given     | ALTER VIEW $_inner OWNER TO $_keeper
          replaced  | CREATE OR REPLACE VIEW $_inner AS SELECT * FROM $ WHERE NOT rare
          redefined | CREATE OR REPLACE FUNCTION $_shown(r boolean) RETURNS boolean RETURN NOT r
          """)
  void testOnlyAReaderOfTheWholeTableGoesOn(String table, String change) throws SQLException {
    declare(table);

    administrator.run(change.replace("$", table));

    assertDenied(ann, "FETCH c");
    assertThat(leo.run("FETCH c")).containsExactly("2");
  }

  @Test
  void testCursorOutlivesChangesThatHideNothing() throws SQLException {
    declare("kept");

    administrator.run(
        """
        GRANT SELECT ON kept_view TO kept_keeper;
        CREATE OR REPLACE VIEW kept_view AS TABLE kept_inner;
        ALTER VIEW kept_view RENAME TO still_kept;
        ALTER TABLE kept ADD remark text
        """);

    assertThat(ann.run("FETCH c")).containsExactly("2");
  }

  @Test
  void testCursorOutlivesASwapButNotAPolicyThatComesWithOne() throws SQLException {
    for (String table : List.of("swapped", "closed")) {
      createNests(table);
      administrator.run("GRANT SELECT ON %s TO ann".formatted(table));
      ann.run("DECLARE %1$s CURSOR WITH HOLD FOR TABLE %1$s".formatted(table));
    }

    administrator.run(
        "ALTER TABLE swapped RENAME TO old; ALTER TABLE closed ENABLE ROW LEVEL SECURITY; DROP TABLE old, closed");

    assertThat(ann.run("FETCH ALL swapped")).hasSize(2);
    assertDenied(ann, "FETCH ALL closed");
  }

  @Test
  void testRevokeCountsThoughItsViewIsDroppedWithIt() throws SQLException {
    declare("revoked");

    administrator.run("REVOKE ALL ON revoked_view FROM ann; DROP VIEW revoked_view");

    assertDenied(ann, "FETCH c");
  }

  @Test
  void testCursorOutlivesADropThatComesWithAnothersRevoke() throws SQLException {
    declare("others");

    administrator.run("REVOKE ALL ON others_view FROM ann; DROP VIEW others_view");

    assertThat(leo.run("FETCH c")).containsExactly("2");
  }

  @Test
  void testGranteesCursorOutlivesADropThatComesWithAnothersGrant() throws SQLException {
    declare("shared");
    administrator.run(
        "GRANT SELECT ON shared, shared_view TO shared_keeper; DROP TABLE shared CASCADE");
    assertThat(ann.run("FETCH c")).containsExactly("2");
  }

  @Test
  void testRevokeOnATableStopsOnlyTheRunningQueriesThatNeedIt() throws SQLException {
    administrator.run(
        """
        CREATE TABLE taken AS SELECT generate_series(1, 20000) AS n; CREATE TABLE left_alone AS TABLE taken;
        GRANT SELECT ON taken, left_alone TO ann""");
    SqlClient other = logIn("ann", 1);
    List<CompletableFuture<String>> failures =
        List.of(readEndlessly("taken", ann), readEndlessly("left_alone", other));
    awaitRunning(2);

    administrator.run("DROP TABLE left_alone; REVOKE SELECT ON taken FROM ann");

    assertThat(failures.getFirst().join()).isEqualTo("42501");
    administrator.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'ann'");
    assertThat(failures.getLast().join()).isEqualTo("57014");
  }

  /** Once a second witness has been stopped, a whole look at the changed grants has ended. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          reassigned | _view | 57014 | REASSIGN OWNED BY $_owner TO geoquilt
          narrowed   |       | 57014 | REVOKE SELECT ON $ FROM ann; GRANT SELECT (n) ON $ TO ann
          shifted    |       | 42501 | REVOKE SELECT ON $ FROM ann; GRANT SELECT (note) ON $ TO ann
          unlent     | _view | 42501 | ALTER TABLE $ OWNER TO geoquilt
          reworded   | _view | 57014 | CREATE OR REPLACE VIEW $_view AS SELECT * FROM $ WHERE n > 0
          rewritten  | _view | 42501 | CREATE OR REPLACE VIEW $_view AS TABLE $_witness; REVOKE SELECT ON $ FROM $_owner
          inherited  | _view | 42501 | ALTER VIEW $_view OWNER TO ann; REVOKE SELECT ON $ FROM ann
          unowned    | _view | 42501 | ALTER VIEW $_view SET (security_invoker); REVOKE SELECT ON $ FROM ann
          """)
  void testRunningQueryStopsOnlyIfItHasLostWhatItReads(
      String table, String suffix, String state, String change) throws SQLException {
    administrator.run("CREATE ROLE " + table + "_owner");
    administrator.run(
        """
        CREATE TABLE $ AS SELECT generate_series(1, 20000) AS n, '' AS note; CREATE VIEW $_view AS TABLE $;
        ALTER TABLE $ OWNER TO $_owner; ALTER VIEW $_view OWNER TO $_owner;
        CREATE TABLE $_witness AS TABLE $; GRANT SELECT ON $, $_view, $_witness TO ann"""
            .replace("$", table));
    CompletableFuture<String> failure = readEndlessly(table + Strings.nullToEmpty(suffix), ann);
    awaitRunning(1);

    administrator.run(change.replace("$", table));
    for (int look = 0; look < 2; look++) {
      administrator.run("GRANT SELECT ON %s_witness TO ann".formatted(table));
      CompletableFuture<String> witness = readEndlessly(table + "_witness", logIn("ann", 1));
      TestCluster.await(
          () ->
              administrator.sees(
                  "SELECT count(*) FROM system.queries WHERE state = 'running' AND user_name = 'ann' AND sql LIKE '%witness%'",
                  "1"));
      administrator.run("REVOKE SELECT ON %s_witness FROM ann".formatted(table));
      assertThat(witness.join()).isEqualTo("42501");
    }

    administrator.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'ann'");
    assertThat(failure.join()).isEqualTo(state);
  }

  private void awaitRunning(int queries) {
    TestCluster.await(
        () ->
            administrator.sees(
                "SELECT count(*) FROM system.queries WHERE user_name = 'ann' AND state = 'running'",
                Integer.toString(queries)));
  }

  private static CompletableFuture<String> readEndlessly(String table, SqlClient reader)
      throws SQLException {
    reader.run("SET statement_timeout = '2min'");
    return CompletableFuture.supplyAsync(
        () -> reader.failure(SqlClient.ENDLESS.replace("numbers", table)),
        Thread::startVirtualThread);
  }
}
