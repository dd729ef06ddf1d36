package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks what {@code geoquilt.as_of} reads. */
class AsOfTest {
  private static HistoryFixture history;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(2));
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  @Test
  void testEveryVersionAndTimeReadsWhatTheTableHadThen() throws SQLException {
    String query = "SELECT * FROM plots ORDER BY 1";
    Map<String, List<String>> expected = new LinkedHashMap<>();
    for (String change :
        List.of(
            "CREATE TABLE plots (id int, geom geometry)",
            "INSERT INTO plots SELECT i, ST_Buffer(ST_Point(i, i), i, 1) FROM generate_series(1, 9) i",
            "DELETE FROM plots WHERE id = 2",
            "UPDATE plots SET id = 20 WHERE id = 3",
            "ALTER TABLE plots ADD COLUMN name text DEFAULT 'x'",
            "ALTER TABLE plots DROP COLUMN geom",
            "TRUNCATE plots; INSERT INTO plots VALUES (7, 'y')",
            "ALTER TABLE plots RENAME COLUMN name TO title",
            "TRUNCATE plots",
            "INSERT INTO plots VALUES (8, 'z')",
            "DROP TABLE plots; CREATE TABLE plots AS SELECT 'other' AS kind")) {
      String version = history.commit(change);
      expected.put(version, history.admin().run(query));
      expected.put(history.admin().run("SELECT now()").getFirst(), expected.get(version));
    }
    for (Map.Entry<String, List<String>> point : expected.entrySet()) {
      assertThat(history.read(point.getKey(), query))
          .as(point.getKey())
          .isEqualTo(point.getValue());
    }
  }

  @Test
  void testNamesSchemasAndViewsAreThoseOfThePast() throws SQLException {
    String before =
        history.commit(
            "CREATE SCHEMA survey",
            "CREATE TABLE survey.areas AS SELECT 1 AS id, ST_MakeEnvelope(0, 0, 5, 5) AS geom",
            "CREATE TABLE spots AS SELECT ST_Point(i, i) AS geom FROM generate_series(1, 9) i",
            "CREATE VIEW survey.inside AS SELECT count(*) FROM spots s JOIN survey.areas a ON ST_Intersects(s.geom, a.geom)");
    history.commit(
        "DROP SCHEMA survey CASCADE", "ALTER TABLE spots RENAME TO dots", "DELETE FROM dots");

    assertThat(history.read(before, "TABLE survey.inside")).containsExactly("5");
    assertThat(history.read(before, "SELECT tablename FROM pg_tables WHERE schemaname = 'survey'"))
        .containsExactly("areas");
    assertThat(history.read(before, "EXPLAIN ANALYZE TABLE survey.inside")).isNotEmpty();
    assertThat(history.failureAs("geoquilt", before, "TABLE dots")).isEqualTo("42P01");
  }

  @Test
  void testOnlyCreateTableAsWritesWhileThePastIsRead() throws SQLException {
    String before = history.commit("CREATE TABLE counts AS SELECT 1 AS n");
    history.commit("UPDATE counts SET n = 2");
    try (SqlClient client = new SqlClient(history.cluster().connect())) {
      client.run("SET geoquilt.as_of = " + before);
      for (String write :
          List.of(
              "DELETE FROM counts",
              "INSERT INTO counts VALUES (3)",
              "DROP TABLE counts",
              "TRUNCATE counts")) {
        assertThat(client.failure(write)).as(write).isEqualTo("25006");
      }
      client.run("CREATE TEMP TABLE earlier AS TABLE counts");
      assertThat(client.run("SELECT n FROM earlier JOIN counts USING (n)")).containsExactly("1");
      client.run("RESET geoquilt.as_of; INSERT INTO counts TABLE earlier");
      assertThat(client.run("SELECT sum(n) FROM counts")).containsExactly("3");
    }
  }

  @Test
  void testPreparedStatementFollowsTheSetting() throws SQLException {
    String before = history.commit("CREATE TABLE tallies AS SELECT 1 AS n");
    history.commit("UPDATE tallies SET n = 2");
    try (SqlClient client = new SqlClient(history.cluster().connect());
        PreparedStatement query =
            client.connection().prepareStatement("SELECT sum(n) FROM tallies")) {
      for (int run = 0; run < 20; run++) {
        client.run("SET geoquilt.as_of = '%s'".formatted(run % 4 == 3 ? before : ""));
        ResultSet rows = query.executeQuery();
        rows.next();
        assertThat(rows.getInt(1)).isEqualTo(run % 4 == 3 ? 1 : 2);
      }
    }
  }

  @Test
  void testNamedSnapshotOutlastsHistory() throws SQLException {
    history.commit(
        "CREATE TABLE season AS SELECT 1 AS n", "CALL system.create_snapshot('2026 spring')");
    String between = history.commit("UPDATE season SET n = 2");
    history.commit(
        "ALTER TABLE season RENAME TO year",
        "TRUNCATE year",
        "DROP TABLE year",
        "CALL system.forget_history()");

    assertThat(history.read("2026 spring", "TABLE season")).containsExactly("1");
    assertThat(history.failureAs("geoquilt", between, "TABLE season")).isEqualTo("72000");
    assertThat(history.admin().failure("CALL system.create_snapshot('2026 spring')"))
        .isEqualTo("42710");
    assertThat(history.admin().run("SELECT name FROM system.snapshots"))
        .containsExactly("2026 spring");

    history.commit("CALL system.release_snapshot('2026 spring')");
    assertThat(history.failureAs("geoquilt", "2026 spring", "TABLE season")).isEqualTo("42704");
    assertThat(
            history
                .admin()
                .run(
                    "SELECT action FROM system.audit WHERE object = '2026 spring' ORDER BY first_at"))
        .containsExactly("system.create_snapshot", "system.release_snapshot");
  }

  @Test
  void testBadPointsAreRefused() {
    SqlClient admin = history.admin();
    assertThat(admin.failure("SET geoquilt.as_of = 999999999")).isEqualTo("22023");
    assertThat(admin.failure("SET geoquilt.as_of = '2999-01-01'")).isEqualTo("22023");
    assertThat(admin.failure("SET geoquilt.as_of = '2001-01-01 12:00'")).isEqualTo("72000");
    assertThat(admin.failure("SET geoquilt.as_of = '2001-13-45'")).startsWith("22");
    assertThat(admin.failure("CALL system.create_snapshot('12')")).isEqualTo("22023");
  }

  @Test
  void testLoadersStagingTableIsKeptOnlyForANamedSnapshot() throws SQLException {
    String staging = "incoming_0123456789ab";
    String append = "CALL system.append('" + staging + "', 'target')";
    String before =
        history.commit(
            "CREATE TABLE " + staging + " AS SELECT 1 AS n", "CREATE TABLE target (n int)");
    history.commit(append);
    assertThat(history.read(before, "TABLE target")).isEmpty();
    assertThat(history.failureAs("geoquilt", before, "TABLE " + staging)).isEqualTo("72000");
    assertThat(history.read(before, "SELECT name FROM system.definitions"))
        .contains("target")
        .doesNotContain(staging);

    history.commit(
        "CREATE TABLE " + staging + " AS SELECT 2 AS n",
        "CALL system.create_snapshot('staged')",
        append);
    assertThat(history.read("staged", "TABLE " + staging)).containsExactly("2");
    history.commit("CALL system.release_snapshot('staged')");
  }

  @Test
  void testTableThatIsRenamedLikeAStagingTableKeepsItsPast() throws SQLException {
    String before =
        history.commit("CREATE TABLE disguised AS SELECT 1 AS n", "CREATE TABLE absorbing (n int)");
    history.commit("ALTER TABLE disguised RENAME TO incoming_aaaaaaaaaaaa");
    history.commit("CALL system.append('incoming_aaaaaaaaaaaa', 'absorbing')");
    assertThat(history.read(before, "TABLE disguised")).containsExactly("1");
  }
}
