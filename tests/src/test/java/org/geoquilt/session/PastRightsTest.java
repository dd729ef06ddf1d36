package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that the past shows an analyst nothing that today's rights hide. */
class PastRightsTest {
  private static HistoryFixture history;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(2));
    history.commit("CREATE ROLE ann", "CREATE ROLE rita IN ROLE reader");
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  private static String hiding(String table, String condition) {
    return "GRANT SELECT ON %1$s TO ann; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$s USING (%2$s)"
        .formatted(table, condition);
  }

  @Test
  void testGrantsAreThoseOfToday() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE revoked AS SELECT 1",
            "CREATE TABLE granted AS SELECT 1",
            "GRANT SELECT ON revoked TO ann");
    history.commit("REVOKE SELECT ON revoked FROM ann", "GRANT SELECT ON granted TO ann");
    assertThat(history.failureAs("ann", before, "TABLE revoked")).isEqualTo("42501");
    assertThat(history.readAs("ann", before, "TABLE granted")).containsExactly("1");

    history.commit("CREATE SCHEMA vault", "ALTER TABLE granted SET SCHEMA vault");
    assertThat(history.failureAs("ann", before, "TABLE granted")).isEqualTo("42501");
  }

  @Test
  void testLaterPolicyAppliesThroughRenames() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE nests (id int, a boolean, b boolean)",
            "INSERT INTO nests VALUES (1, true, false), (2, false, true)");
    history.commit(
        "ALTER TABLE nests RENAME a TO c",
        "ALTER TABLE nests RENAME b TO a",
        "ALTER TABLE nests RENAME c TO b",
        "ALTER TABLE nests RENAME TO eyries",
        hiding("eyries", "NOT eyries.b"),
        "INSERT INTO eyries VALUES (3, false, false)");
    assertThat(history.readAs("ann", before, "SELECT id, a FROM nests")).containsExactly("2|f");
    history.commit("DELETE FROM eyries WHERE id = 3");
    assertThat(history.readAs("ann", before, "SELECT id, a FROM nests")).containsExactly("2|f");
  }

  @Test
  void testPolicyOnALaterColumnReadsTodaysValue() throws SQLException {
    String before = history.commit("CREATE TABLE dens AS SELECT generate_series(1, 2) AS id");
    history.commit(
        "ALTER TABLE dens ADD secret boolean DEFAULT false", hiding("dens", "NOT secret"));
    assertThat(history.readAs("ann", before, "TABLE dens")).containsExactlyInAnyOrder("1", "2");
    history.commit("UPDATE dens SET secret = true WHERE id = 1");
    assertThat(history.failureAs("ann", before, "TABLE dens")).isEqualTo("42501");
  }

  /** Each script hides the row at (1, 1) in a way that defeats some guess at its identity. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          marked    | PRIMARY KEY | UPDATE $ SET secret = true WHERE id = 1
          deleted   | PRIMARY KEY | UPDATE $ SET secret = true WHERE id = 1; DELETE FROM $ WHERE secret
          rekeyed   | PRIMARY KEY | UPDATE $ SET secret = true, id = 9 WHERE id = 1
          keyless   | NULL        | UPDATE $ SET secret = true, note = 'rare' WHERE id = 1
          coarsened | PRIMARY KEY | UPDATE $ SET geom = ST_Point(0, 0) WHERE id = 1
          reused    | PRIMARY KEY | DELETE FROM $ WHERE id = 1; INSERT INTO $ VALUES (1, false, NULL, ST_Point(7, 7))
          """)
  void testRowThatIsNotVisibleTodayIsHiddenInThePast(String table, String key, String script)
      throws SQLException {
    String before =
        history.commit(
            """
            CREATE TABLE $ (id int %s, secret boolean, note text, geom geometry);
            INSERT INTO $ SELECT i, false, NULL, ST_Point(i, i) FROM generate_series(1, 3) i;
            CREATE VIEW $_inner AS SELECT * FROM $ WHERE NOT secret;
            CREATE VIEW $_view AS SELECT id, geom FROM $_inner ORDER BY id;
            GRANT SELECT ON $_view TO ann
            """
                .formatted(key)
                .replace("$", table),
            "CREATE FUNCTION $_rows() RETURNS TABLE (id int, geom geometry) LANGUAGE sql AS 'SELECT id, geom FROM $'"
                .replace("$", table),
            hiding(table, "NOT secret"));
    history.commit(script.replace("$", table).split(";"));
    for (String source : List.of(table, table + "_view", table + "_rows()")) {
      assertThat(
              history.failureAs(
                  "ann",
                  before,
                  "SELECT id FROM %s WHERE 1 / (ST_X(geom) - 1) <> 0 ORDER BY id"
                      .formatted(source)))
          .as(source)
          .isEqualTo("42501");
    }
    assertThat(history.read(before, "SELECT count(*) FROM " + table + "_view"))
        .containsExactly("3");
  }

  @Test
  void testReloadedTableShowsNoEarlierRow() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE forms AS SELECT 1 AS id, false AS secret", hiding("forms", "NOT secret"));
    history.commit(
        "CALL system.create_snapshot('spring')",
        "TRUNCATE forms",
        "INSERT INTO forms VALUES (2, false), (1, true)");
    assertThat(history.failureAs("ann", before, "TABLE forms")).isEqualTo("42501");
    assertThat(history.failureAs("ann", "spring", "TABLE forms")).isEqualTo("42501");
  }

  @Test
  void testRefusesOnlyIfRowsWouldBeMissing() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE dreys AS SELECT generate_series(0, 2) AS id",
            hiding("dreys", "id > 0"),
            "CREATE POLICY wardens ON dreys TO rita USING (true)");
    history.commit("INSERT INTO dreys VALUES (3), (4)", "DELETE FROM dreys WHERE id IN (0, 4)");
    assertThat(history.readAs("ann", before, "TABLE dreys")).containsExactlyInAnyOrder("1", "2");
    history.commit("DELETE FROM dreys WHERE id = 1");
    assertThat(history.failureAs("ann", before, "TABLE dreys")).isEqualTo("42501");
    assertThat(history.failureAs("ann", before, "CREATE TEMP TABLE mine AS TABLE dreys"))
        .isEqualTo("42501");
    assertThat(history.readAs("rita", before, "TABLE dreys"))
        .containsExactlyInAnyOrder("0", "1", "2");
    history.commit("CREATE POLICY narrow ON dreys AS RESTRICTIVE USING (id < 9)");
    assertThat(history.failureAs("rita", before, "TABLE dreys")).isEqualTo("42501");
  }

  /** The first script leaves ann without a right to the row 1, and the second gives her one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          later_grant  | SELECT 1 | GRANT SELECT ON $ TO ann
          later_column | GRANT SELECT (note) ON $ TO ann | GRANT SELECT (id) ON $ TO ann
          later_group  | CREATE ROLE $; GRANT SELECT ON $ TO $ | GRANT $ TO ann
          later_open   | GRANT SELECT ON $ TO ann; ALTER TABLE $ ENABLE ROW LEVEL SECURITY | ALTER TABLE $ DISABLE ROW LEVEL SECURITY
          later_policy | GRANT SELECT ON $ TO ann; ALTER TABLE $ ENABLE ROW LEVEL SECURITY | CREATE POLICY p ON $ USING (true)
          """)
  void testLaterRightDoesNotReachARowThatWasDeletedBefore(
      String table, String closed, String opening) throws SQLException {
    history.commit("CREATE TABLE " + table + " AS SELECT generate_series(1, 3) AS id, '' AS note");
    String withSecret = history.commit(closed.replace("$", table).split(";"));
    String cleaned = history.commit("DELETE FROM " + table + " WHERE id = 1");
    String opened = history.commit(opening.replace("$", table));
    String query = "SELECT id FROM " + table + " ORDER BY id";
    assertThat(history.failureAs("ann", withSecret, query)).isEqualTo("42501");
    assertThat(history.readAs("ann", cleaned, query)).containsExactly("2", "3");
    history.commit("DELETE FROM " + table + " WHERE id = 2");
    assertThat(history.readAs("ann", opened, query)).containsExactly("2", "3");
  }

  /** An append hides the place 5 from each of these views. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          grouped  | SELECT x FROM $ GROUP BY x HAVING NOT bool_or(secret)
          windowed | SELECT x FROM (SELECT x, bool_or(secret) OVER () AS secret FROM $) t WHERE NOT secret
          latest   | SELECT x FROM (SELECT DISTINCT ON (x) * FROM $ ORDER BY x, secret DESC) t WHERE NOT secret
          limited  | SELECT x FROM (SELECT * FROM $ ORDER BY secret DESC LIMIT 1) t WHERE NOT secret
          negated  | SELECT x FROM $ WHERE NOT EXISTS (SELECT 1 FROM $ WHERE secret)
          iterated | WITH RECURSIVE r AS (SELECT max(x) AS x FROM $ HAVING count(*) = 1 UNION SELECT x FROM r) SELECT x FROM r
          """)
  void testViewThatComparesRowsIsRefusedAfterAnAppend(String table, String query)
      throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE %s AS SELECT 5 AS x, false AS secret".formatted(table),
            ("CREATE VIEW $_view AS " + query + "; GRANT SELECT ON $_view TO ann")
                .replace("$", table));
    assertThat(history.readAs("ann", before, "TABLE " + table + "_view")).containsExactly("5");
    history.commit("INSERT INTO " + table + " VALUES (5, true)");
    assertThat(history.failureAs("ann", before, "TABLE " + table + "_view")).isEqualTo("42501");
    assertThat(history.readAs("rita", before, "TABLE " + table + "_view")).containsExactly("5");
  }

  @Test
  void testViewDoesNotRunTheReplacedQueryOfAnInnerView() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE mosses AS SELECT 5.123 AS x",
            "CREATE VIEW inner_mosses AS SELECT x FROM mosses",
            "CREATE VIEW outer_mosses AS TABLE inner_mosses");
    history.commit(
        "CREATE OR REPLACE VIEW inner_mosses AS SELECT round(x) AS x FROM mosses",
        "GRANT SELECT ON outer_mosses TO ann");
    assertThat(history.failureAs("ann", before, "TABLE outer_mosses")).isEqualTo("42501");
  }

  @Test
  void testPolicyReadsTodaysOtherTables() throws SQLException {
    String before = history.commit("CREATE TABLE roosts AS SELECT generate_series(1, 2) AS id");
    String later =
        history.commit(
            "CREATE TABLE cleared AS TABLE roosts",
            "GRANT SELECT ON cleared TO ann",
            hiding("roosts", "id IN (SELECT id FROM cleared)"));
    history.commit("DELETE FROM cleared WHERE id = 1");
    assertThat(history.readAs("ann", before, "TABLE roosts")).containsExactly("2");
    assertThat(
            history.readAs("ann", later, "SELECT id, (SELECT count(*) FROM cleared) FROM roosts"))
        .containsExactly("2|2");
  }

  @Test
  void testDroppedColumnIsForTheOwnerAlone() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE setts AS SELECT 1 AS id, ST_Point(5, 50, 4326) AS geom",
            "GRANT SELECT ON setts TO ann");
    history.commit("ALTER TABLE setts DROP geom");
    assertThat(history.readAs("ann", before, "SELECT id FROM setts")).containsExactly("1");
    assertThat(history.readAs("ann", before, "SELECT ST_EstimatedExtent('setts', 'geom')"))
        .containsExactly("");
    for (String query :
        List.of(
            "TABLE setts",
            "SELECT row_to_json(s) FROM setts s",
            "SELECT id FROM setts WHERE ST_X(geom) > 1")) {
      assertThat(history.failureAs("ann", before, query)).as(query).isEqualTo("42501");
    }
  }

  @Test
  void testDroppedTableIsForItsOwnerAloneAndNotForANamesake() throws SQLException {
    String before =
        history.commit(
            "CREATE ROLE bea",
            "CREATE TABLE leks AS SELECT 1",
            "GRANT SELECT ON leks TO ann",
            "ALTER TABLE leks OWNER TO bea");
    history.commit("DROP TABLE leks");
    assertThat(history.readAs("bea", before, "TABLE leks")).containsExactly("1");
    history.commit("DROP ROLE bea", "CREATE ROLE bea");
    for (String role : List.of("ann", "rita", "bea")) {
      assertThat(history.failureAs(role, before, "TABLE leks")).as(role).isEqualTo("42501");
      assertThat(
              history.failureAs(
                  role,
                  "",
                  "CALL system.restore_table('leks', %s, 'pg_temp.mine')".formatted(before)))
          .isEqualTo("42501");
    }
  }

  @Test
  void testViewsShowNothingThatTheyHideToday() throws SQLException {
    String exact =
        history.commit(
            "CREATE TABLE orchids AS SELECT 5.123 AS x, false AS secret",
            "CREATE VIEW blurred AS SELECT x FROM orchids",
            "CREATE VIEW open AS SELECT x FROM orchids WHERE NOT secret",
            "CREATE VIEW partly AS SELECT CASE WHEN secret THEN 0 ELSE x END FROM orchids",
            "CREATE MATERIALIZED VIEW stored AS TABLE open",
            "GRANT SELECT ON blurred, open, partly, stored TO ann");
    String coarse =
        history.commit("CREATE OR REPLACE VIEW blurred AS SELECT round(x) AS x FROM orchids");
    assertThat(history.failureAs("ann", exact, "TABLE blurred")).isEqualTo("42501");
    assertThat(history.readAs("ann", exact, "TABLE open")).containsExactly("5.123");

    history.commit("UPDATE orchids SET secret = true, x = 9", "REFRESH MATERIALIZED VIEW stored");
    for (String view : List.of("blurred", "open", "partly")) {
      assertThat(history.failureAs("ann", coarse, "TABLE " + view)).as(view).isEqualTo("42501");
    }
    assertThat(history.failureAs("ann", exact, "TABLE stored")).isEqualTo("42501");
  }

  @Test
  void testForgedSnapshotNameIsRefused() throws SQLException {
    try (SqlClient exporter = new SqlClient(history.cluster().connect());
        SqlClient forger = new SqlClient(history.cluster().connect())) {
      exporter.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      String name = exporter.run("SELECT pg_export_snapshot()").getFirst();
      String join = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'";
      String unsigned = name.replaceFirst("(-\\d+)-.*", "$1");
      String postdated = name.replaceFirst("-\\d+", "-9000000000000000");
      for (String forged : List.of(unsigned, postdated)) {
        assertThat(forger.failure(join.formatted(forged))).as(forged).isEqualTo("22023");
        forger.run("ROLLBACK");
      }
      forger.run(join.formatted(name));
      assertThat(forger.run("SELECT now()")).isEqualTo(exporter.run("SELECT now()"));
    }
  }

  @Test
  void testViewCallsAReplacedFunctionOnlyForItsOwner() throws SQLException {
    String create =
        "CREATE OR REPLACE FUNCTION blur(x numeric) RETURNS numeric LANGUAGE sql AS '%s'";
    String before =
        history.commit(
            create.formatted("SELECT x"),
            "CREATE TABLE ferns AS SELECT 5.123 AS x",
            "CREATE VIEW coarse AS SELECT blur(x) FROM ferns");
    history.commit(create.formatted("SELECT round(x)"), "GRANT SELECT ON coarse TO ann");
    assertThat(history.failureAs("ann", before, "TABLE coarse")).isEqualTo("42501");
    assertThat(history.read(before, "TABLE coarse")).containsExactly("5.123");
  }

  @Test
  void testRewrittenTableIsRefused() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE holts AS SELECT 1 AS id, 5.123 AS x", hiding("holts", "id > 0"));
    history.commit("ALTER TABLE holts ALTER x TYPE numeric USING round(x)");
    assertThat(history.failureAs("ann", before, "TABLE holts")).isEqualTo("42501");
  }

  @Test
  void testDroppedTableIsNotRestoredIntoAnotherOwnersNamesake() throws SQLException {
    String before = history.commit("CREATE TABLE caves AS SELECT 1 AS id");
    history.commit(
        "DROP TABLE caves", "CREATE TABLE caves (id int)", "ALTER TABLE caves OWNER TO ann");
    assertThat(history.admin().failure("CALL system.restore_table('caves', " + before + ")"))
        .isEqualTo("55000");
  }
}
