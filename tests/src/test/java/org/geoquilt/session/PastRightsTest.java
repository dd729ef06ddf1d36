package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.KnownBug;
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
        "DELETE FROM eyries");
    assertThat(history.readAs("ann", before, "SELECT id, a FROM nests")).containsExactly("2|f");
  }

  @Test
  void testPolicyOnALaterColumnRefusesThePast() throws SQLException {
    String before = history.commit("CREATE TABLE dens AS SELECT 1 AS id");
    history.commit(
        "ALTER TABLE dens ADD secret boolean DEFAULT false",
        "UPDATE dens SET secret = true",
        hiding("dens", "NOT secret"));
    assertThat(history.failureAs("ann", before, "TABLE dens")).isEqualTo("42501");
  }

  @ParameterizedTest
  @CsvSource({"keyed, PRIMARY KEY", "keyless, NULL"})
  void testRowThatIsHiddenTodayIsHiddenInThePast(String table, String key) throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE %s (id int %s, secret boolean, notes json, geom geometry)"
                .formatted(table, key),
            "INSERT INTO "
                + table
                + " SELECT i, false, NULL, ST_Point(i, i) FROM generate_series(1, 3) i",
            hiding(table, "NOT secret"));
    history.commit(
        "UPDATE " + table + " SET secret = true WHERE id = 1",
        "DELETE FROM " + table + " WHERE id = 2");
    assertThat(
            history.readAs(
                "ann",
                before,
                "SELECT id FROM " + table + " WHERE 1 / (ST_X(geom) - 1) > 0 ORDER BY id"))
        .containsExactly("2", "3");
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
        history.commit("CREATE TABLE setts AS SELECT 1 AS id, ST_Point(5, 50, 4326) AS geom");
    history.commit("ALTER TABLE setts DROP geom", "GRANT SELECT ON setts TO ann");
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
  void testReplacedViewAndOutdatedBarrierAreRefused() throws SQLException {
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
    assertThat(history.readAs("ann", coarse, "TABLE blurred")).containsExactly("5");
    for (String view : List.of("open", "partly", "stored")) {
      assertThat(history.failureAs("ann", exact, "TABLE " + view)).as(view).isEqualTo("42501");
    }
  }

  @Test
  void testViewCallsTodaysFunction() throws SQLException {
    String create =
        "CREATE OR REPLACE FUNCTION blur(x numeric) RETURNS numeric LANGUAGE sql AS '%s'";
    String before =
        history.commit(
            create.formatted("SELECT x"),
            "CREATE TABLE ferns AS SELECT 5.123 AS x",
            "CREATE VIEW coarse AS SELECT blur(x) FROM ferns");
    history.commit(create.formatted("SELECT round(x)"), "GRANT SELECT ON coarse TO ann");
    assertThat(history.readAs("ann", before, "TABLE coarse")).containsExactly("5");
  }

  @Test
  void testRetypedKeyDoesNotUncoverAHiddenRow() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE holts (id serial, secret boolean, note text)",
            "INSERT INTO holts (secret) VALUES (false)",
            hiding("holts", "NOT secret"));
    history.commit("UPDATE holts SET secret = true, note = 'rare'");
    assertThat(history.readAs("ann", before, "TABLE holts")).isEmpty();
    history.commit(
        "ALTER TABLE holts ALTER id DROP DEFAULT, ADD PRIMARY KEY (id)",
        "ALTER TABLE holts ALTER id TYPE numeric(10, 1)");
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

  @Test
  @KnownBug(name = "hidden-row-loses-its-identity", failsWith = "Expecting empty")
  void testRowThatWasHiddenAndThenDeletedStaysHidden() throws SQLException {
    String before =
        history.commit(
            "CREATE TABLE lairs (id int PRIMARY KEY, secret boolean)",
            "INSERT INTO lairs VALUES (1, false)",
            hiding("lairs", "NOT secret"));
    history.commit("UPDATE lairs SET secret = true", "DELETE FROM lairs");
    assertThat(history.readAs("ann", before, "TABLE lairs")).isEmpty();
  }
}
