package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where a plan runs a LIMIT more than once, it takes its rows by their logical order, and so the
 * same each time. These rows lie against that order, so those that arrive first are other ones.
 */
@Tag("slow")
class RepeatedLimitsTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    connection = cluster.connect();
    String create =
        "CREATE TABLE t AS SELECT i AS id, 0 AS k, ST_Point(abs(i - 20), 1) AS geom FROM generate_series(1, 40) i ORDER BY i";
    assertThat(Transcript.answer(connection, create)).isEqualTo("changed 40");
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t s WHERE id IN (SELECT id FROM t LIMIT 2) AND EXISTS (SELECT s.id INTERSECT SELECT id FROM t)",
        "SELECT n FROM (SELECT id FROM (SELECT id FROM t ORDER BY k LIMIT 2) f GROUP BY id) s, LATERAL (SELECT s.id UNION SELECT id FROM t WHERE id = s.id) u(n)",
        "SELECT (SELECT max(id) OVER () FROM t WHERE id = s.id) FROM (SELECT DISTINCT id FROM (SELECT id FROM t LIMIT 2) f) s",
        "SELECT n FROM (SELECT 0 AS k) z, LATERAL (SELECT id FROM t WHERE k = z.k ORDER BY k LIMIT 2) s, LATERAL (SELECT s.id UNION SELECT s.id) u(n)",
        "SELECT id FROM (SELECT row_number() OVER () AS r, id FROM (SELECT id FROM t LIMIT 2) f) s WHERE r > 0",
        "SELECT id FROM t ORDER BY k LIMIT 2",
        "SELECT id FROM t LIMIT 2 OFFSET 0",
        "SELECT id FROM t WHERE (id IN (SELECT id FROM t LIMIT 2)) IS TRUE",
        "SELECT id FROM t EXCEPT SELECT id FROM t WHERE id NOT IN (SELECT id FROM t LIMIT 2)",
        "WITH RECURSIVE f AS (SELECT id FROM t LIMIT 2), r AS (SELECT id FROM f UNION SELECT id FROM r JOIN f USING (id)) SELECT id FROM r"
      })
  void takesTheFirstRowsThatWereLoaded(String sql) {
    assertThat(Transcript.answer(connection, sql)).endsWith("[1, 2]");
  }

  /** The subquery fails for any row but the two that are kept. */
  @ParameterizedTest
  @ValueSource(strings = {"ORDER BY id LIMIT 2", "ORDER BY k LIMIT 2", "LIMIT 2 OFFSET 0"})
  void testSubqueriesRunOnlyForTheRowsThatAreKept(String limit) {
    String sql =
        "SELECT (SELECT max(b.id / (a.id < 3)::int) FROM t b WHERE b.id <= a.id) FROM t a " + limit;
    assertThat(Transcript.answer(connection, sql)).endsWith("[1, 2]");
  }

  @Test
  void testSubqueriesOfALongPageRunOnlyForItsRows() {
    Transcript.answer(
        connection, "CREATE TABLE many AS SELECT i AS id FROM generate_series(1, 6000) i");
    String page =
        "SELECT (SELECT max(b.k / (a.id <= 200)::int) FROM t b WHERE b.id <= a.id) FROM many a ORDER BY id LIMIT 200";
    assertThat(Transcript.answer(connection, "SELECT count(n) FROM (" + page + ") p (n)"))
        .endsWith("[200]");
  }

  @Test
  void testSubqueryOfARandomSampleIsAnswered() {
    String sample =
        "SELECT (SELECT a.k + 1 UNION SELECT a.k + 1) FROM t a ORDER BY random() LIMIT 2";
    assertThat(Transcript.answer(connection, sample)).endsWith("[1, 1]");
  }

  /** A sort would read all rows, of which a late one fails. */
  @Test
  void testViewReadsNoMoreOfASeriesThanItsLimitNeeds() {
    String view =
        "CREATE VIEW few AS SELECT i FROM generate_series(1, 300000) i WHERE 1 / (300000 - i) = 0 LIMIT 2";
    assertThat(Transcript.answer(connection, view)).isEqualTo("changed 0");
    assertThat(Transcript.answer(connection, "TABLE few")).endsWith("[1, 2]");
  }

  @Test
  void testPagesHaveEachRowOnce() {
    for (int page = 0; page < 40; page++) {
      assertThat(Transcript.answer(connection, "SELECT id, geom FROM t LIMIT 1 OFFSET " + page))
          .contains("[" + (page + 1) + "|");
    }
  }

  /**
   * Whether the one row is 1 or NULL, 1 is not known to be missing. Two draws would differ half the
   * time.
   */
  @Test
  void notInDrawsItsRowsOnce() {
    for (int run = 0; run < 30; run++) {
      assertThat(
              Transcript.answer(
                  connection,
                  "SELECT 1 WHERE 1 NOT IN (SELECT CASE WHEN random() < 0.5 THEN 1 END)"))
          .endsWith("[]");
    }
  }

  /** Otherwise it is the value that arrives first, which need not be the same for both uses. */
  @Test
  void anyValueThatRunsTwiceGoesByTheValues() {
    assertThat(
            Transcript.answer(
                connection,
                """
                WITH f AS (SELECT any_value(-id) AS n, any_value(ST_Point(-id, 0)) AS g FROM t WHERE id % 39 = 0 OR id = 20)
                SELECT a.n, b.n, a.g = b.g FROM f a, f b
                """))
        .endsWith("[-39|-39|t]");
  }

  @Test
  void aViewThatDrawsIsNotReadTwiceThroughWith() {
    assertThat(Transcript.answer(connection, "CREATE VIEW noise AS SELECT random() AS x"))
        .isEqualTo("changed 0");
    assertThat(Transcript.answer(connection, "WITH d AS (TABLE noise) SELECT * FROM d a, d b"))
        .isEqualTo("error 0A000");
  }
}
