package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TranscriptsTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    connection = cluster.connect();
    Transcript.createTables(connection);
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> answersAsPostgisDid() {
    return Transcript.NAMES.stream()
        .flatMap(name -> Transcript.read(name).exchanges().stream())
        .map(exchange -> dynamicTest(exchange.statement(), () -> check(exchange)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT upper(s COLLATE \"C\") FROM a",
        "SELECT s ILIKE ('x' COLLATE \"POSIX\") || '%' FROM a",
        "SELECT s COLLATE \"C\" ~ ANY (ARRAY['\\w']) FROM a",
        "SELECT lower(t) FROM (SELECT s COLLATE \"C\" AS t FROM a) q",
        "SELECT count(*) OVER (ORDER BY v RANGE BETWEEN 1 PRECEDING AND 9223372036854775807 FOLLOWING) FROM a",
        "SELECT id, ST_Union(geom, 0.5) FROM zones GROUP BY id",
        "SELECT (WITH d AS (SELECT random() + a.id AS x) SELECT sum((SELECT x FROM d WHERE b.id > 0)) FROM b) FROM a",
        "SELECT (SELECT min(x) FROM a, (b CROSS JOIN LATERAL (SELECT a.id AS x) l)) FROM a",
        "WITH RECURSIVE r(n) AS (WITH a AS (SELECT 2 AS id) SELECT id FROM a UNION ALL SELECT n + id FROM r, a WHERE n < 6) SELECT * FROM r",
        "SELECT (ARRAY[1, 2, 3])[2:3][1]",
        "SELECT id, s FROM keyed GROUP BY id, ROLLUP (s COLLATE \"C\")",
        "SELECT percentile_cont(p) WITHIN GROUP (ORDER BY v) FROM (SELECT 0.5::float8 p, v FROM a) x GROUP BY ROLLUP (p)",
        "SELECT s COLLATE \"C\" FROM a WHERE id = 1 GROUP BY s, ROLLUP (s COLLATE \"C\")",
        "SELECT s COLLATE \"C\" FROM a GROUP BY a.s, ROLLUP (1)",
        "SELECT s COLLATE \"POSIX\" FROM a WHERE id = 1 GROUP BY s COLLATE \"C\", ROLLUP (s COLLATE \"POSIX\")",
        "SELECT s || 'x' FROM a GROUP BY s, ROLLUP (s COLLATE \"C\" || 'x')",
        "SELECT s::text COLLATE \"C\" FROM a GROUP BY s, ROLLUP (1)",
        "SELECT s FROM keyed GROUP BY id, ROLLUP (s COLLATE \"default\", s)",
        "SELECT percentile_cont(p) WITHIN GROUP (ORDER BY v) FROM (SELECT 0.5::float8 p, v FROM a) x GROUP BY ROLLUP (p::float8)",
        "SELECT keyed FROM keyed GROUP BY id, ROLLUP (k)",
        "SELECT percentile_cont(k / 4.0) WITHIN GROUP (ORDER BY v) FROM a GROUP BY ROLLUP (k)",
        "SELECT format_type(1043, id + 1000) FROM a"
      })
  void refusesWhatItMightAnswerOtherwise(String sql) {
    assertThat(Transcript.answer(connection, sql)).isEqualTo("error 0A000");
  }

  /** PostgreSQL has a code of its own for the number of months, so no transcript can hold this. */
  @Test
  void aRangeOfNumbersIsNoInterval() {
    assertThat(Transcript.answer(connection, "SELECT '5-15 seconds'::interval"))
        .isEqualTo("error 22007");
  }

  @Test
  void anotherSpellingOfAKeyIsNullInTheTotal() {
    String sql =
        "SELECT coalesce(w, w)::numeric FROM b WHERE id = 1 GROUP BY coalesce(w, w), ROLLUP (coalesce(w, w)::numeric)";
    assertThat(Transcript.answer(connection, sql)).contains("null]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s::varchar(3) FROM (TABLE x UNION ALL TABLE x) u GROUP BY s, ROLLUP (s::varchar(3))",
        "SELECT s::varchar(3)::varchar FROM x GROUP BY s::varchar, ROLLUP (s::varchar(3)::varchar)"
      })
  void anIdleCastMakesNoOtherKey(String sql) {
    assertThat(Transcript.answer(connection, "WITH x AS (SELECT 'a'::varchar(3) AS s) " + sql))
        .endsWith("[a, a]");
  }

  @Test
  void printsARegtypeByName() {
    assertThat(Transcript.answer(connection, "SELECT 'int4'::regtype")).endsWith("[integer]");
  }

  private static void check(Transcript.Exchange exchange) {
    assertThat(Transcript.answer(connection, exchange.statement()))
        .as(exchange.statement())
        .isEqualTo(exchange.answer());
  }
}
