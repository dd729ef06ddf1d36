package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One odd row in a segment leaves the others their fast joins, as EXPLAIN ANALYZE counts them. */
@Tag("slow")
class OddRowsTest {
  private static final int POINTS = 40_000;
  private static final Pattern COUNT = Pattern.compile("(?:by |; )([a-z -]+): (\\d+)");

  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    cluster = new TestCluster(3);
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE points AS SELECT i AS id, ST_Point(i % 200 / 20.0 + 0.01, i / 200 / 20.0 + 0.01, 4326) AS g
          FROM generate_series(0, 39999) i;
        CREATE TABLE cells AS SELECT i AS id, ST_Expand(ST_Point(i % 80 / 8.0, i / 80 / 8.0, 4326), 0.05) AS g
          FROM generate_series(0, 6399) i
        """);
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cells  | SRID=4326;POINT(5.01 5.01)
          cells  | SRID=3857;POLYGON((9e5 9e5,1e6 9e5,1e6 1e6,9e5 9e5))
          points | SRID=4326;MULTIPOINT(5 5,6 6)
          points | SRID=4326;POLYGON((1 1,9 1,9 9,1 1))
          points | SRID=4326;POINT Z(5 5 5)
          points | SRID=3857;POINT(9e5 9e5)
          """)
  void theOtherRowsAreJoinedAsBefore(String table, String shape) throws SQLException {
    analyst.run("DROP TABLE IF EXISTS odd");
    analyst.run(
        "CREATE TABLE odd AS SELECT * FROM %s UNION ALL SELECT -1, '%s'::geometry"
            .formatted(table, shape));
    String from = table.equals("points") ? "odd p, cells c" : "points p, odd c";
    if (shape.contains("4326")) {
      assertFast(from);
    }
    analyst.run("DELETE FROM odd WHERE id = -1");
    assertFast(from);
    String sum = "SELECT sum(p.id::bigint * c.id) FROM %s WHERE ST_Intersects(p.g, c.g)";
    assertThat(analyst.run(sum.formatted(from)))
        .isEqualTo(analyst.run(sum.formatted("points p, cells c")));
  }

  private static void assertFast(String from) throws SQLException {
    Map<String, String> ways =
        Map.of(
            "pre-aggregation",
            "SELECT c.id, count(*) FROM " + from + " WHERE ST_Intersects(p.g, c.g) GROUP BY 1",
            "join index",
            "SELECT p.id % (c.id + 2) FROM "
                + from
                + " WHERE ST_Intersects(p.g, c.g) ORDER BY 1 LIMIT 1",
            "halo search",
            "SELECT count(c.id) FROM "
                + from.replace(", ", " LEFT JOIN ")
                + " ON ST_DWithin(p.g::geography, c.g::geography, 3000)",
            "nearest search of a run",
            "SELECT sum(n.id) FROM "
                + from.replace(", ", ", LATERAL (SELECT id FROM ")
                + " ORDER BY p.g <-> c.g, id LIMIT 1) n");
    for (Map.Entry<String, String> way : ways.entrySet()) {
      // Small blocks are indexed only after a few visits.
      Map<String, Long> counts = Map.of();
      for (int visit = 0; visit < 24 && counts.getOrDefault(way.getKey(), 0L) < POINTS; visit++) {
        counts = counts(way.getValue());
      }
      assertThat(counts.getOrDefault(way.getKey(), 0L))
          .as("%s: %s", way, counts)
          .isGreaterThan(POINTS * 9 / 10);
      assertThat(counts.getOrDefault("tree search", 0L)).as("%s", way).isLessThan(10);
    }
  }

  private static Map<String, Long> counts(String query) throws SQLException {
    Map<String, Long> counts = new TreeMap<>();
    for (String line : analyst.run("EXPLAIN ANALYZE " + query)) {
      for (Matcher found = COUNT.matcher(line); line.contains("Rows joined") && found.find(); ) {
        counts.merge(found.group(1), Long.valueOf(found.group(2)), Long::sum);
      }
    }
    return counts;
  }
}
