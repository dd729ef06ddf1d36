package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A long recursive walk over small tables stops starting a query for each step. Its plain twin is
 * the same walk with a volatile condition that always holds.
 */
@Tag("slow")
class RecursiveWalkTest {
  private static final int STEPS = 90;
  private static final int FEW_QUERIES = 45;

  private static TestCluster cluster;
  private static Connection connection;

  /** The river crosses the antimeridian, and has short branches and rows that lie nowhere. */
  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    connection = cluster.connect();
    for (String sql :
        """
        CREATE TABLE reach (id int, upstream bigint, name text, geom geometry)
        INSERT INTO reach SELECT i, i - 1, 'main', ST_MakeLine(ST_Point(179.7 + i / 200.0, 40, 4326), ST_Point(179.7 + (i + 1) / 200.0, 40, 4326)) FROM generate_series(0, 89) i
        INSERT INTO reach SELECT 1000 + id, id, NULL, ST_MakeLine(ST_EndPoint(geom), ST_Translate(ST_EndPoint(geom), 0, 1)) FROM reach WHERE id % 7 = 0
        INSERT INTO reach VALUES (2000, NULL, 'none', NULL), (2001, NULL, 'empty', 'SRID=4326;LINESTRING EMPTY'), (2002, NULL, 'far', 'SRID=4326;LINESTRING(0 0, 1 1)')
        DELETE FROM reach WHERE id = 1049
        CREATE TABLE weir AS SELECT id, id * 2 AS height FROM reach WHERE id % 5 = 0
        CREATE TABLE crowd AS SELECT i AS id, 60 AS reach FROM generate_series(1, 3000) i
        """
            .lines()
            .toList()) {
      assertThat(Transcript.answer(connection, sql)).startsWith("changed");
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void testRecursionIsChargedToItsUser() throws SQLException {
    String numbers =
        """
        WITH RECURSIVE r(n) AS (SELECT generate_series(1, %d) %s SELECT n FROM r WHERE n < 0)
        SELECT count(*) FROM r
        """;
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      administrator.run("CREATE USER frugal PASSWORD 'a long password' IN ROLE reader");
      administrator.run("ALTER ROLE frugal SET geoquilt.memory_limit = '8MB'");
      assertThat(administrator.run(numbers.formatted(900_000, "UNION"))).containsExactly("900000");
    }
    try (SqlClient frugal =
        new SqlClient(
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.port(1) + "/geoquilt",
                "frugal",
                "a long password"))) {
      assertThat(frugal.failure(numbers.formatted(900_000, "UNION ALL"))).isEqualTo("53200");
      assertThat(frugal.failure(numbers.formatted(350_000, "UNION"))).isEqualTo("53200");
      // Each would fail if an earlier one had kept its bytes.
      for (int again = 0; again < 3; again++) {
        assertThat(frugal.run(numbers.formatted(350_000, "UNION ALL"))).containsExactly("350000");
      }
    }
  }

  private static String walk(String step) {
    return """
        WITH RECURSIVE walk AS (SELECT id, geom, 0 AS n FROM reach WHERE id = 0 UNION %s)
        SELECT id, ST_AsText(geom), n FROM walk ORDER BY id, n
        """
        .formatted(step);
  }

  private static long lastQuery() {
    String answer = Transcript.answer(connection, "SELECT max(id) FROM system.queries");
    return Long.parseLong(answer.replaceAll("(?s).*\\[(\\d+)]$", "$1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALL SELECT r.id, r.geom, n + 1 FROM walk w JOIN reach r ON ST_DWithin(ST_EndPoint(w.geom), r.geom, 0.0001) WHERE r.id > w.id",
        "SELECT r.id, r.geom, 0 FROM reach r, walk w WHERE ST_Touches(r.geom, w.geom) = true",
        "SELECT r.id, r.geom, 0 FROM walk w JOIN reach r ON r.geom && w.geom WHERE w.id < 1000",
        "SELECT r.id, r.geom, 0 FROM walk w JOIN reach r ON ST_DWithin(r.geom::geography, w.geom::geography, 20) WHERE true",
        "ALL SELECT r.id, r.geom, n + 1 FROM reach r JOIN walk w ON r.upstream = w.id WHERE r.name IS DISTINCT FROM 'far'",
        "ALL SELECT r.id, r.geom, n + coalesce(x.height, 0) FROM walk w JOIN reach r ON r.upstream = w.id LEFT JOIN weir x ON x.id = r.id WHERE true",
        "ALL SELECT r.id, r.geom, n FROM walk w JOIN reach r ON r.upstream = w.id WHERE NOT EXISTS (SELECT FROM weir x WHERE x.id = r.id AND x.id > 1000)",
        "ALL SELECT r.id, r.geom, n FROM walk w JOIN reach r ON r.id > w.id AND r.id < w.id + 2 WHERE w.id < 1000",
        "SELECT r.id, r.geom, coalesce(c.id % 2, 0) FROM walk w JOIN reach r ON r.upstream = w.id LEFT JOIN crowd c ON c.reach = r.id WHERE true",
        "ALL SELECT id + 1, geom, n FROM walk WHERE id < 90"
      })
  void aLongWalkEqualsItsTwinAndStartsFewQueries(String step) {
    long before = lastQuery();
    String twin = Transcript.answer(connection, walk(step + " AND random() < 2"));
    long between = lastQuery();
    assertThat(between - before).isGreaterThanOrEqualTo(STEPS);
    assertThat(Transcript.answer(connection, walk(step))).isEqualTo(twin).contains("89");
    assertThat(lastQuery() - between).isLessThan(FEW_QUERIES);
  }

  @Test
  void aLateStepFailsAsItsQueryWould() {
    String step = "ALL SELECT r.id, r.geom, 1 / (70 - r.id) FROM walk w, reach r WHERE ";
    assertThat(Transcript.answer(connection, walk(step + "r.upstream = w.id")))
        .isEqualTo("error 22012");
  }

  @Test
  void aLateStepWithAnotherSridFails() {
    String step =
        "ALL SELECT r.id, CASE WHEN r.id = 70 THEN ST_Point(5, 5, 3857) ELSE r.geom END, 0"
            + " FROM walk w JOIN reach r ON ST_Intersects(w.geom, r.geom) WHERE r.id > w.id";
    assertThat(Transcript.answer(connection, walk(step))).isEqualTo("error 22023");
  }

  @Test
  void aWalkSeesItsTransactionsChanges() {
    String step = "ALL SELECT r.id, r.geom, 0 FROM walk w JOIN reach r ON r.upstream = w.id";
    Transcript.answer(connection, "BEGIN");
    Transcript.answer(connection, "DELETE FROM reach WHERE id = 80");
    String rows = Transcript.answer(connection, walk(step));
    Transcript.answer(connection, "ROLLBACK");
    assertThat(rows).contains(" 79|").doesNotContain(" 81|");
  }
}
