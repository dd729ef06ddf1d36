package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Loops over flat arrays give the same answers as the code that takes one object at a time. */
class FlatValuesTest {
  private static final String NUMBERS =
      """
      CREATE TABLE numbers AS SELECT i,
        (CASE WHEN i % 11 > 0 THEN (i * 7919 % 9973 - 5000) / 8.0 END)::numeric(12, 3) AS a,
        (i * 104729::bigint % 9001 * 10000)::numeric(15, 5) AS b,
        (9999999999999999 - i)::numeric * 100 AS huge,
        (9999999999999999 - i)::numeric AS long,
        (i % 3 * 0.25) AS few,
        round(i / 7.0, i / 3000) AS mixed,
        (i * 1e-17)::numeric(18, 17) AS tiny
      FROM generate_series(0, 12000) i""";

  private static final List<String> COLUMNS =
      List.of("a", "b", "huge", "long", "few", "mixed", "tiny");

  private static final List<String> QUERIES =
      List.of(
          "SELECT md5(string_agg(concat_ws(',', $x, $x + $y, $x - $y, $x * $y, $x * i, $x::float8,"
              + " $x < $y, $x = 0.5, $x >= -3.0625), ' ' ORDER BY i)) FROM numbers",
          "SELECT i % 11, sum($x), avg($x), sum($x - $y) FILTER (WHERE i > 5) FROM numbers"
              + " GROUP BY 1 ORDER BY 1",
          "SELECT i FROM numbers ORDER BY $x DESC NULLS LAST, $y, i LIMIT 7",
          "SELECT i FROM numbers ORDER BY $x NULLS FIRST, i DESC LIMIT 7");

  @Test
  @Tag("slow")
  void testShortDecimals() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(NUMBERS);
      assertThat(analyst.run("SELECT * FROM numbers ORDER BY i"))
          .isEqualTo(analyst.run(NUMBERS.substring(NUMBERS.indexOf("SELECT")) + " ORDER BY i"));
      for (int first = 0; first < COLUMNS.size(); first++) {
        String x = COLUMNS.get(first);
        for (String y : List.of("a", COLUMNS.get((first + 1) % COLUMNS.size()))) {
          for (String query : QUERIES) {
            String flat = query.replace("$x", x).replace("$y", y);
            String boxed =
                query.replace("$x", x + "::text::numeric").replace("$y", y + "::text::numeric");
            assertThat(analyst.run(flat)).as(flat).isEqualTo(analyst.run(boxed));
          }
        }
      }
    }
  }

  /** There are so many groups that the partial aggregation gives up merging their rows. */
  @Test
  @Tag("slow")
  void testHullsOfManySmallGroups() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          "CREATE TABLE visits AS SELECT i, CASE WHEN i % 100 = 0 THEN -(i % 30000) ELSE i % 400009 END AS k,"
              + " ST_Point(i / 1000, i % 7) AS geom FROM generate_series(1, 900000) i");
      String query =
          "SELECT count(*), sum(n), md5(string_agg(ST_AsText(hull), '' ORDER BY k)) FROM (SELECT k, count(*) AS n,"
              + " ST_ConvexHull(%s) AS hull FROM visits GROUP BY k HAVING sum(i) %% 5 = 0) hulls";

      assertThat(analyst.run(query.formatted("ST_Collect(geom ORDER BY i * 31 % 17, i)")))
          .isEqualTo(
              analyst.run(query.formatted("ST_Collect(array_agg(geom ORDER BY i * 31 % 17, i))")));
      assertThat(
              analyst.run(
                  "SELECT count(*), sum(n), sum(total) FROM (SELECT count(*) AS n, sum(i) AS total FROM visits GROUP BY i % 800000) sums"))
          .isEqualTo(analyst.run("SELECT 800000, 900000, 900001::bigint * 450000"));
    }
  }
}
