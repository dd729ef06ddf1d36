package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * What a statement takes from its session and leaves there: the time, serial numbers, and temporary
 * tables.
 */
@Tag("slow")
class SessionValuesTest {
  private static TestCluster cluster;
  private Connection connection;

  @BeforeAll
  static void start() {
    cluster = new TestCluster(3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    connection = cluster.connect();
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  private String answer(String sql) {
    return Transcript.answer(connection, sql);
  }

  private void run(String... statements) {
    for (String sql : statements) {
      assertThat(answer(sql)).as(sql).doesNotStartWith("error");
    }
  }

  @Test
  void aStatementHasOneTimeAndTheNextALaterOne() {
    run(
        "CREATE TABLE log (n int, made timestamptz DEFAULT statement_timestamp(), seen timestamptz DEFAULT statement_timestamp())",
        "BEGIN",
        "INSERT INTO log (n) VALUES (1), (2)",
        "INSERT INTO log (n) VALUES (3)",
        "COMMIT");
    assertThat(answer("SELECT bool_and(made = seen), count(DISTINCT made) FROM log"))
        .endsWith("[t|2]");
    assertThat(answer("SELECT now() = statement_timestamp()")).endsWith("[t]");
  }

  @Test
  void aValueThatIsNeverStoredLeavesTheCounterAlone() {
    run(
        "CREATE TABLE ring (id serial, code int UNIQUE CHECK (code > 0), geom geometry)",
        "CREATE TABLE found AS SELECT 2147483000 + i AS id, 1 AS code, ST_Point(i, i) AS geom FROM generate_series(1, 600) i",
        "INSERT INTO ring (code) VALUES (1)");
    assertThat(answer("INSERT INTO ring VALUES (2147483647, 0)")).isEqualTo("error 23514");
    assertThat(answer("INSERT INTO ring VALUES (2147483647, 1)")).isEqualTo("error 23505");
    assertThat(answer("INSERT INTO ring SELECT * FROM found")).isEqualTo("error 23505");
    run("BEGIN", "UPDATE ring SET id = 2147483647");
    assertThat(answer("INSERT INTO ring (code) VALUES (5) RETURNING id")).endsWith("[2]");
    run("ROLLBACK");
    assertThat(answer("INSERT INTO ring (code) VALUES (2) RETURNING id")).endsWith("[3]");
  }

  @Test
  void laterNumbersFollowAValueThatIsStored() {
    run(
        "CREATE TABLE tag (id serial, n int)",
        "INSERT INTO tag VALUES (10, 1)",
        "INSERT INTO tag (n) VALUES (2)");
    run("BEGIN", "INSERT INTO tag VALUES (20, 3)", "INSERT INTO tag (n) VALUES (4)", "COMMIT");
    assertThat(answer("SELECT id FROM tag ORDER BY n")).endsWith("[10, 11, 20, 21]");
  }

  @Test
  void theSchemaPublicNeverMeansATemporaryTable() {
    run("CREATE TEMP TABLE draft AS SELECT 1 AS n");
    for (String sql :
        List.of(
            "DROP TABLE public.draft",
            "INSERT INTO \"public\".\"draft\" VALUES (2)",
            "TRUNCATE PUBLIC.DRAFT",
            "ALTER TABLE public.draft ADD m int",
            "SELECT * FROM public.draft")) {
      assertThat(answer(sql)).as(sql).isEqualTo("error 42P01");
    }
    run("DROP TABLE IF EXISTS public.draft");
    assertThat(answer("SELECT * FROM draft")).endsWith("[1]");
    run("DROP TABLE draft", "CREATE TABLE public.draft (n int)", "DROP TABLE public.draft");
  }
}
