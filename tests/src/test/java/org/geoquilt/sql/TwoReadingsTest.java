package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A WITH query or a view has the same rows for every reader, however each reader's plan is
 * rewritten. So a statement that reads it twice, or whose plan does, gives what it gives for a
 * temporary table of those rows. Every part has the columns {@code k}, {@code v} and {@code g}.
 */
@Tag("slow")
class TwoReadingsTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 1);

  /** The first forces the rewrites for large tables, and the second forbids them. */
  private static final List<Integer> GATHER_ROWS = List.of(0, 1 << 18);

  /** Each reads {@code part} for different columns, or has a plan that does. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT k, v, g FROM part",
          "SELECT k, v FROM part e WHERE v = (SELECT max(v) FROM part WHERE k = e.k)",
          "SELECT a.k, b.v, ST_AsText(b.g) FROM part a JOIN part b ON a.v = b.v AND a.k = b.k",
          "SELECT v FROM part EXCEPT ALL SELECT v FROM part WHERE g IS NULL OR ST_X(g) > 0",
          "SELECT d.id, p.v, count(p.k) FROM depots d LEFT JOIN part p ON ST_Intersects(d.g, p.g) GROUP BY 1, 2",
          "SELECT d.id, p.k, p.v FROM depots d FULL JOIN part p ON ST_DWithin(d.g, p.g, 1)",
          "SELECT d.id, p.v FROM depots d JOIN part p ON ST_Intersects(d.g, p.g) OR d.id = p.k",
          "SELECT id FROM depots d WHERE NOT EXISTS (SELECT FROM part WHERE ST_Intersects(d.g, g))",
          "SELECT id FROM sites WHERE id NOT IN (SELECT coalesce(v, -1)::int FROM part)",
          "SELECT v, (SELECT count(*) FROM (SELECT p.v UNION SELECT id FROM depots) u) FROM part p",
          "SELECT k, count(*), count(DISTINCT v), max(ST_X(g)) FROM part GROUP BY ROLLUP (k)");

  private static final List<String> CHANGES =
      List.of(
          "DELETE FROM sites WHERE k IN (SELECT k FROM part WHERE v = (SELECT max(v) FROM part))",
          "UPDATE sites SET n = (SELECT count(*) FROM part a JOIN part b USING (v) WHERE a.k = sites.k AND b.g IS NOT NULL)",
          """
          MERGE INTO sites USING (SELECT k, count(*) AS n FROM part e WHERE v IN (SELECT v FROM part WHERE g IS NOT NULL) GROUP BY k) s
          ON sites.id = 50 * s.k WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT VALUES (-1, s.k, s.n)""");

  @Test
  void testPartsEqualTemporaryTables() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient sql = new SqlClient(cluster.connect())) {
      for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
        UnevenMap map = new UnevenMap(seed);
        sql.run(map.tables());
        cluster.catalog().setMinTiles(16);
        sql.run("CALL system.rebalance()");
        SoftAssertions all = new SoftAssertions();
        for (String part : parts(map)) {
          compare(seed, part, sql, all);
        }
        all.assertAll();
      }
    }
  }

  /** A LIMIT comes after a window, so it changes no row's number, however its own ties break. */
  @Test
  void testLimitKeepsTheNumbersOfEquallyNearRows() throws SQLException {
    String numbered =
        "SELECT id, n, c.g <-> h.g AS d, row_number() OVER (ORDER BY c.g <-> h.g) AS r FROM depots c WHERE %s";
    String search =
        "SELECT h.id, c.id, c.r FROM sites h %s LATERAL (%s ORDER BY d, n DESC, id LIMIT 3) c ON true ORDER BY 1, 2";
    try (TestCluster cluster = new TestCluster(3);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run(new UnevenMap(FIRST_SEED).tables());
      for (String join : List.of("JOIN", "LEFT JOIN")) {
        for (String condition : List.of("true", "c.k = h.k")) {
          String rows = numbered.formatted(condition);
          String query = search.formatted(join, rows);
          assertThat(sql.run(query))
              .isEqualTo(
                  sql.run(search.formatted(join, "SELECT * FROM (" + rows + " LIMIT 999) a")));
          assertThat(sql.run("EXPLAIN " + query).toString())
              .containsOnlyOnce("for the nearest")
              .contains("for the nearest 3 with ties");
        }
      }
    }
  }

  private static List<String> parts(UnevenMap map) {
    String both = "(SELECT * FROM depots UNION ALL SELECT * FROM sites)";
    String groups = "(SELECT id / 2 AS id, ST_Point(max(ST_X(g)), 1) AS g FROM sites GROUP BY 1)";
    String nearest =
        "SELECT h.k, c.id::float8 AS v, c.g FROM sites h, LATERAL (SELECT id, g FROM %s c ORDER BY c.g <-> ST_Translate(h.g, 4, 0) LIMIT %s) c";
    String total = "SELECT k, %s AS v, ST_Point(8 * min(n), 1) AS g FROM %s GROUP BY k, id %% 2";
    return List.of(
        total.formatted(map.pick("ST_Area", "ST_Perimeter") + "(ST_Union(g))", "plots"),
        total.formatted("ST_Length(ST_Union(g))", map.pick("roads", "odds")),
        total.formatted(
            map.pick("ST_Area(ST_Collect(g))", "ST_X(ST_Centroid(ST_Collect(g)))"), "plots"),
        total.formatted("ST_YMax(ST_Union(g))", "odds"),
        nearest.formatted(both, map.pick("1", "2")),
        nearest.formatted(map.pick(groups, "depots"), map.pick("1", "1 OFFSET 1")),
        "SELECT k, id::float8 AS v, g FROM %s s ORDER BY %s LIMIT 90"
            .formatted(map.pick("sites", both), map.pick("n", "k DESC", "g <-> 'POINT(4 1)'")),
        "SELECT k, (SELECT count(*) FROM depots WHERE ST_DWithin(g, s.g, 9))::float8 AS v, g FROM sites s ORDER BY n LIMIT 90",
        "SELECT k, id::float8 AS v, g FROM sites LIMIT " + map.pick("90", "90 OFFSET 7"),
        "SELECT d.k, s.id::float8 AS v, s.g FROM depots d, LATERAL (SELECT * FROM sites WHERE k = d.k ORDER BY n LIMIT 3) s",
        "SELECT k, %s OVER (%s)::float8 AS v, g FROM sites"
            .formatted(
                map.pick("ST_ClusterDBSCAN(g, 8, 14)", "ST_ClusterKMeans(g, 5)", "row_number()"),
                map.pick("", "PARTITION BY k", "ORDER BY n")));
  }

  private static void compare(int seed, String part, SqlClient sql, SoftAssertions all)
      throws SQLException {
    sql.run("RESET geoquilt.gather_rows");
    sql.run("CREATE TEMP TABLE stored AS " + part + "; CREATE VIEW shown AS " + part);
    assertThat(sql.run("TABLE stored")).as(part).isNotEmpty();
    for (String statement : Iterables.concat(QUERIES, CHANGES)) {
      List<String> expected = outcome(statement.replace("part", "stored"), statement, sql);
      for (int limit : GATHER_ROWS) {
        sql.run("SET geoquilt.gather_rows = " + limit);
        for (String reading : readings(statement, part)) {
          all.assertThat(outcome(reading, statement, sql))
              .as("seed %d, gather_rows %d, of %s: %s", seed, limit, part, reading)
              .isEqualTo(expected);
        }
      }
    }
    sql.run("DROP TABLE stored; DROP VIEW shown");
  }

  /** MERGE refuses a LIMIT, and a WITH query that is read once may take any rows for a bare one. */
  private static List<String> readings(String statement, String part) {
    String ofView = statement.replace("part", "shown");
    if (statement.startsWith("MERGE") && part.contains("LIMIT")) {
      return List.of();
    } else if (part.endsWith("sites LIMIT 90") && statement.split("part").length < 3) {
      return List.of(ofView);
    }
    return List.of(ofView, "WITH part AS (" + part + ") " + statement);
  }

  /** The rows of a query, or those of the table after a change, which is then undone. */
  private static List<String> outcome(String text, String statement, SqlClient sql)
      throws SQLException {
    if (QUERIES.contains(statement)) {
      return sql.run(text).stream().sorted().toList();
    }
    sql.run("BEGIN; " + text);
    List<String> rows = sql.run("SELECT id, k, n FROM sites ORDER BY 1, 2, 3");
    sql.run("ROLLBACK");
    return rows;
  }
}
