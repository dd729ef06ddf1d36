package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the arguments, the refusals and the rights of system.added and system.removed. */
class ChangedRowsTest {
  private static HistoryFixture history;
  private static SqlClient admin;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(2));
    admin = history.admin();
    history.commit("CREATE ROLE ann");
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  private static String all(String function, String table, String versions) {
    return "SELECT * FROM system.%s('%s', %s) ORDER BY 1".formatted(function, table, versions);
  }

  private static List<String> added(String table, String versions) throws SQLException {
    return admin.run(all("added", table, versions));
  }

  private static List<String> removed(String table, String versions) throws SQLException {
    return admin.run(all("removed", table, versions));
  }

  @Test
  void testVersionIsANumberATimeANameOrAnyExpression() throws SQLException {
    String since = history.commit("CREATE TABLE notes AS SELECT 1 AS id");
    String time = admin.run("SELECT now()").getFirst();
    history.commit(
        "CALL system.create_snapshot('first note')",
        "CREATE TABLE seen AS SELECT " + since + " AS version",
        "INSERT INTO notes VALUES (2)",
        "CREATE FUNCTION fresh(v bigint) RETURNS TABLE (id int) LANGUAGE sql AS $$SELECT id FROM system.added('notes', v)$$");
    for (String point :
        List.of(
            since,
            "'" + time + "'",
            "timestamptz '" + time + "' + interval '0 s'",
            "'first note'",
            "(SELECT version FROM seen)")) {
      assertThat(added("notes", point)).as(point).containsExactly("2");
      assertThat(admin.run("EXPLAIN " + all("added", "public.Notes", point))).isNotEmpty();
    }
    assertThat(admin.run("SELECT * FROM fresh(" + since + ")")).containsExactly("2");
    try (PreparedStatement look =
        admin.connection().prepareStatement("SELECT added.id FROM system.added('notes', ?)")) {
      look.setLong(1, Long.parseLong(since));
      assertThat(look.getMetaData().getColumnCount()).isEqualTo(1);
      try (ResultSet rows = look.executeQuery()) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getInt(1)).isEqualTo(2);
      }
    }
    assertThat(history.read(since, all("added", "notes", since))).isEmpty();
  }

  @Test
  void testJoinIsPlannedForTheNumberOfChangedRows() throws SQLException {
    String since = history.commit("CREATE TABLE rings AS SELECT generate_series(1, 5000) AS id");
    history.commit("DELETE FROM rings WHERE id <= 7");
    assertThat(
            admin.run(
                "EXPLAIN SELECT count(*) FROM system.removed('rings', %s) r JOIN rings USING (id)"
                    .formatted(since)))
        .anyMatch(line -> line.contains("Scan rings (7 rows)"));
  }

  @Test
  void testRefusesWhatHasNoClearAnswer() throws SQLException {
    String since = history.commit("CREATE TABLE logs AS SELECT 1 AS id, 2 AS note");
    String later = history.commit("CREATE VIEW log_ids AS SELECT id FROM logs");
    assertThat(admin.failure(all("added", "logs", later + ", " + since))).isEqualTo("22023");
    assertThat(admin.failure(all("added", "logs", "999999"))).isEqualTo("22023");
    assertThat(admin.failure(all("added", "logs", "NULL"))).isEqualTo("22004");
    assertThat(admin.failure(all("added", "logs", "'no such'"))).isEqualTo("42704");
    assertThat(admin.failure(all("added", "no_such", since))).isEqualTo("42P01");
    assertThat(admin.failure(all("added", "log_ids", later))).isEqualTo("42809");
    assertThat(admin.failure("SELECT * FROM system.added('logs')")).isEqualTo("42883");
    assertThat(admin.failure("CREATE VIEW v AS " + all("added", "logs", since))).isEqualTo("0A000");
    assertThat(
            admin.failure("WITH logs AS (SELECT 1 AS id) " + all("added", "logs", "(TABLE logs)")))
        .isEqualTo("0A000");
    history.commit("CREATE TEMP TABLE passing (id int)");
    assertThat(admin.failure(all("added", "passing", since))).isEqualTo("42809");

    history.commit("ALTER TABLE logs DROP note");
    assertThat(admin.failure(all("added", "logs", since))).isEqualTo("55000");
    assertThat(admin.failure(all("removed", "logs", since))).isEqualTo("55000");
    assertThat(added("logs", since + ", " + later)).isEmpty();

    String last = history.commit("INSERT INTO logs VALUES (3)");
    history.commit("DELETE FROM logs", "CALL system.forget_history()");
    assertThat(admin.failure(all("removed", "logs", last))).isEqualTo("72000");
  }

  @Test
  void testAddedAndRenamedColumnsChangeNoRow() throws SQLException {
    String since = history.commit("CREATE TABLE huts AS SELECT generate_series(1, 3) AS id");
    history.commit(
        "ALTER TABLE huts ADD beds int DEFAULT 4",
        "ALTER TABLE huts RENAME id TO number",
        "ALTER TABLE huts RENAME TO cabins",
        "UPDATE cabins SET beds = 6 WHERE number = 2");
    assertThat(added("cabins", since)).containsExactly("2|6");
    assertThat(admin.run("SELECT number, beds FROM system.removed('cabins', " + since + ")"))
        .containsExactly("2|4");
  }

  @Test
  void testPrimaryKeyChangesNoRow() throws SQLException {
    String since =
        history.commit("CREATE TABLE owls (id int)", "INSERT INTO owls VALUES (1), (NULL)");
    assertThat(admin.failure("ALTER TABLE owls ADD PRIMARY KEY (id)")).isEqualTo("23502");
    history.commit(
        "UPDATE owls SET id = 2 WHERE id IS NULL", "ALTER TABLE owls ADD PRIMARY KEY (id)");
    assertThat(added("owls", since)).containsExactly("2");
    assertThat(admin.run("SELECT id IS NULL FROM system.removed('owls', " + since + ")"))
        .containsExactly("t");
    assertThat(admin.failure("INSERT INTO owls VALUES (NULL)")).isEqualTo("23502");
  }

  @Test
  void testNoNullGetsPastAColumnThatBecomesRequired() throws SQLException {
    history.commit("CREATE TABLE bats AS SELECT 1 AS id");
    String require = "ALTER TABLE bats ALTER id SET NOT NULL";
    assertThat(admin.failure("INSERT INTO bats VALUES (NULL); " + require)).isEqualTo("23502");
    assertThat(admin.failure(require + "; INSERT INTO bats VALUES (NULL)")).isEqualTo("23502");
    history.commit(
        "INSERT INTO bats VALUES (NULL)",
        "ALTER TABLE bats OWNER TO ann",
        "ALTER TABLE bats ENABLE ROW LEVEL SECURITY; ALTER TABLE bats FORCE ROW LEVEL SECURITY");
    assertThat(history.failureAs("ann", "", require)).isEqualTo("23502");
    history.commit("DELETE FROM bats WHERE id IS NULL; " + require);
    assertThat(admin.run("TABLE bats")).containsExactly("1");
  }

  @Test
  void testTruncationAndNewColumnsComeInAnyOrder() throws SQLException {
    String add = "ALTER TABLE pits ADD depth int DEFAULT 4";
    String truncate = "TRUNCATE pits";
    String insert = "INSERT INTO pits VALUES (2)";
    for (List<String> steps :
        List.of(
            List.of(add, truncate, insert),
            List.of(truncate, add, insert),
            List.of(truncate, insert, add),
            List.of("DELETE FROM pits", add, insert))) {
      String since =
          history.commit("DROP TABLE IF EXISTS pits; CREATE TABLE pits AS SELECT 1 AS id");
      history.commit(steps.toArray(String[]::new));
      assertThat(removed("pits", since)).as("%s", steps).containsExactly("1|4");
      assertThat(added("pits", since)).as("%s", steps).containsExactly("2|4");
    }
    String empty = history.commit("DROP TABLE pits; CREATE TABLE pits (id int)");
    history.commit(add, insert);
    assertThat(added("pits", empty)).containsExactly("2|4");
    assertThat(removed("pits", empty)).isEmpty();
    history.commit(truncate, "ALTER TABLE pits ADD width int NOT NULL");
  }

  @Test
  void testRewriteAfterAChangeInPlaceMakesNoRowNew() throws SQLException {
    String since = history.commit("CREATE TABLE ponds AS SELECT 1 AS id, 2 AS note");
    history.commit("CREATE INDEX ON ponds (id)", "ALTER TABLE ponds DROP note");
    assertThat(admin.failure(all("added", "ponds", since))).isEqualTo("55000");
    assertThat(admin.failure(all("removed", "ponds", since))).isEqualTo("55000");
  }

  @Test
  void testFunctionPassesOnASubqueryButNoColumn() throws SQLException {
    history.commit(
        "CREATE TABLE moths (id int)",
        "CREATE TABLE looked AS TABLE system.snapshot",
        "INSERT INTO moths VALUES (1), (2)",
        "CREATE FUNCTION news(v bigint, low int) RETURNS TABLE (id int) LANGUAGE sql STABLE AS $$SELECT id FROM system.added('moths', v) WHERE id >= $2$$");
    assertThat(admin.run("SELECT * FROM news((TABLE looked), (SELECT 2))")).containsExactly("2");
    for (String call :
        List.of(
            "system.added('moths', w.version)",
            "system.added('moths', version)",
            "news(w.version, 1)")) {
      assertThat(admin.failure("SELECT * FROM looked w, LATERAL " + call + " n"))
          .isEqualTo("0A000");
    }
  }

  @Test
  void testTimeMeansOneVersionWhateverTheSnapshot() throws SQLException {
    String since = history.commit("CREATE TABLE larks AS SELECT 1 AS id");
    try (SqlClient early = new SqlClient(history.cluster().connect())) {
      early.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE larks");
      history.commit("INSERT INTO larks VALUES (2)");
      String until = "'" + admin.run("SELECT now()").getFirst() + "'";
      history.commit("INSERT INTO larks VALUES (3)");
      assertThat(early.run(all("added", "larks", since + ", " + until))).containsExactly("2");
      assertThat(early.run("TABLE larks")).containsExactly("1");
      assertThat(added("larks", until)).containsExactly("3");
    }
  }

  @Test
  void testNearFutureIsWaitedFor() throws SQLException {
    String since = history.commit("CREATE TABLE wrens AS SELECT 1 AS id");
    String soon = "'" + admin.run("SELECT now() + interval '0.5 s'").getFirst() + "'";
    assertThat(added("wrens", since + ", " + soon)).isEmpty();
    history.commit("INSERT INTO wrens VALUES (2)");
    assertThat(added("wrens", soon)).containsExactly("2");
  }

  @Test
  void testNewTableAndOneThatTookAnothersName() throws SQLException {
    String none = history.commit();
    String first = history.commit("CREATE TABLE paths AS SELECT 1 AS id");
    assertThat(added("paths", none)).containsExactly("1");
    assertThat(removed("paths", none)).isEmpty();
    history.commit("DROP TABLE paths; CREATE TABLE paths AS SELECT 2 AS id");
    assertThat(added("paths", first)).containsExactly("2");
    assertThat(removed("paths", first)).containsExactly("1");
    history.commit("DROP TABLE paths; CREATE TABLE paths AS SELECT 'x' AS id");
    assertThat(admin.failure(all("added", "paths", first))).isEqualTo("55000");
  }

  @Test
  void testLoadThatATruncationSparesIsReportedOnce() throws SQLException {
    String start = history.commit("CREATE TABLE counts AS SELECT 1 AS id");
    String between;
    try (SqlClient reload = new SqlClient(history.cluster().connect())) {
      reload.run("BEGIN; TRUNCATE counts; INSERT INTO counts VALUES (2)");
      between = history.commit("INSERT INTO counts VALUES (3), (4)");
      reload.run("COMMIT");
    }
    history.commit("DELETE FROM counts WHERE id = 4");
    assertThat(admin.run("TABLE counts")).containsExactlyInAnyOrder("2", "3");
    assertThat(added("counts", start)).containsExactly("2", "3");
    assertThat(removed("counts", start)).containsExactly("1");
    assertThat(added("counts", between)).containsExactly("2");
    assertThat(removed("counts", between)).containsExactly("1", "4");
  }

  @Test
  void testOwnChangesCountOnlyOnceTheyAreCommitted() throws SQLException {
    String since = history.commit("CREATE TABLE gates AS SELECT 1 AS id");
    history.commit("INSERT INTO gates VALUES (2)");
    admin.run("BEGIN; UPDATE gates SET id = 10 * id");
    assertThat(added("gates", since)).containsExactly("2");
    assertThat(removed("gates", since)).isEmpty();
    admin.run(
        "UPDATE gates SET id = id + 1 WHERE id IN (SELECT 10 * id FROM system.added('gates', %s))"
            .formatted(since));
    admin.run("COMMIT");
    assertThat(added("gates", since)).containsExactly("10", "21");
  }

  @Test
  void testRoleSeesNoRowThatThePastWouldHideFromIt() throws SQLException {
    String since =
        history.commit(
            "CREATE TABLE nests (id int, secret boolean)",
            "INSERT INTO nests VALUES (1, false), (2, true)");
    String added = all("added", "nests", since);
    String removed = all("removed", "nests", since);
    assertThat(history.failureAs("ann", "", added)).isEqualTo("42501");

    String until =
        history.commit(
            "GRANT SELECT ON nests TO ann",
            "INSERT INTO nests VALUES (3, false), (4, true)",
            "DELETE FROM nests WHERE id = 2");
    assertThat(history.failureAs("ann", "", removed)).isEqualTo("42501");

    history.commit(
        "ALTER TABLE nests ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON nests USING (NOT secret)");
    assertThat(history.readAs("ann", "", added)).containsExactly("3|f");
    assertThat(history.readAs("ann", "", removed)).isEmpty();

    String closed = all("added", "nests", since + ", " + until);
    history.commit("UPDATE nests SET secret = true WHERE id = 1");
    assertThat(history.failureAs("ann", "", removed)).isEqualTo("42501");
    assertThat(history.readAs("ann", "", closed)).containsExactly("3|f");

    history.commit("UPDATE nests SET secret = true WHERE id = 3");
    assertThat(history.failureAs("ann", "", closed)).isEqualTo("42501");
    assertThat(history.readAs("ann", "", added)).isEmpty();
  }

  @Test
  void testColumnGrantsAndSchemasApply() throws SQLException {
    String since =
        history.commit(
            "CREATE SCHEMA vault",
            "CREATE TABLE vault.dens (id int, place text)",
            "GRANT SELECT (id) ON vault.dens TO ann");
    history.commit("INSERT INTO vault.dens VALUES (1, 'here')");
    String ids = "SELECT id FROM system.added('vault.dens', " + since + ")";
    assertThat(history.failureAs("ann", "", ids)).isEqualTo("42501");
    history.commit("GRANT USAGE ON SCHEMA vault TO ann");
    assertThat(history.readAs("ann", "", ids)).containsExactly("1");
    assertThat(history.failureAs("ann", "", all("added", "vault.dens", since))).isEqualTo("42501");
  }
}
