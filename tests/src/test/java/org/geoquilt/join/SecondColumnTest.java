package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A column gives the same answers whether it places its table's rows or has a secondary index. */
@Tag("slow")
class SecondColumnTest {
  /** Most trips are short, and some cross the map. One load has more rows than a chunk. */
  private static final String TABLES =
      """
      CREATE TABLE by_start (id int, fare int, start geometry, finish geometry);
      INSERT INTO by_start
        SELECT i, nullif(i % 50, 0), ST_Point(x, y, 4326),
          CASE WHEN i % 20 = 0 THEN ST_Point(y, 40 - x, 4326) ELSE ST_Point(x + i % 7 / 8.0, y - i % 5 / 8.0, 4326) END
        FROM (SELECT i, i % 640 / 16.0 AS x, i / 640 / 16.0 AS y FROM generate_series(0, 409599) i) places;
      CREATE TABLE zones AS
        SELECT i AS id, ST_Buffer(ST_Point(i % 20 * 2, i / 20 * 2, 4326), 1.25, CASE WHEN i % 97 = 0 THEN 400 ELSE 1 END) AS g
        FROM generate_series(0, 399) i;
      CREATE TABLE by_finish (id int, fare int, start geometry, finish geometry) WITH (fillfactor = 90, tile_by = finish);
      INSERT INTO by_finish SELECT * FROM by_start
      """;

  private static final String CHANGES =
      """
      DELETE FROM trips WHERE id % 11 = 0;
      INSERT INTO trips
        SELECT -i, i, ST_Expand(ST_Point(i % 40, i % 37, 4326), 0.5), ST_Point(i % 40, i % 37, 4326) FROM generate_series(601, 700) i UNION ALL
        SELECT -i, i, ST_Point(i % 40, i % 37, 4326), CASE i % 6
          WHEN 0 THEN NULL WHEN 1 THEN 'SRID=4326;POINT EMPTY'::geometry
          WHEN 2 THEN ST_Buffer(ST_Point(i % 31, i % 29, 4326), 1, 2)
          WHEN 3 THEN ST_Force3D(ST_Point(i % 40, i % 37, 4326))
          ELSE ST_Point(i % 40, i % 37, 4326) END
        FROM generate_series(1, 600) i
      """;

  private static final List<String> QUERIES =
      List.of(
          "SELECT id, ST_AsText(start), ST_AsText(finish) FROM trips WHERE finish && ST_MakeEnvelope(9, 9, 10, 10, 4326) ORDER BY 1",
          "SELECT count(*), sum(id) FROM trips WHERE ST_DWithin(finish::geography, ST_Point(20, 20)::geography, 150000)",
          "SELECT z.id, count(*), sum(fare), count(fare) FROM trips JOIN zones z ON ST_Intersects(g, finish) GROUP BY 1 ORDER BY 1",
          "SELECT z.id, count(t.id), max(fare) FROM zones z LEFT JOIN trips t ON ST_Within(finish, g) AND fare > 40 GROUP BY 1 ORDER BY 1",
          "SELECT count(*), sum(t.id) FROM trips t JOIN zones z ON ST_Contains(g, finish) WHERE z.id IN (7, 97, 211)",
          "SELECT count(*), sum(t.id) FROM trips t JOIN zones z ON ST_Intersects(g, finish) WHERE z.id < 0",
          "SELECT count(*), sum(t.id) FROM trips t JOIN zones z ON ST_DWithin(g, finish, 0.3) WHERE z.id % 50 = 3",
          "SELECT count(*), sum(id) FROM trips WHERE NOT EXISTS (SELECT FROM zones WHERE ST_Intersects(g, finish))",
          "SELECT count(*), sum(a.id * b.id), count(b.id) FROM trips JOIN zones a ON ST_Within(start, a.g) LEFT JOIN zones b ON ST_Within(finish, b.g) AND a.id <> b.id",
          "SELECT count(*) FROM zones WHERE EXISTS (SELECT FROM trips WHERE id < 9000 AND ST_Intersects(g, finish))",
          "SELECT count(*), sum(z.id) FROM trips JOIN zones z ON ST_Intersects(g, start) WHERE ST_DWithin(finish, ST_Point(5, 30, 4326), 3)");

  @Test
  void eitherColumnMayPlaceTheRows() throws SQLException {
    try (TestCluster cluster = new TestCluster(7);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(TABLES);
      compare(analyst);
      analyst.run(CHANGES.replace("trips", "by_start"));
      analyst.run(CHANGES.replace("trips", "by_finish"));
      cluster.catalog().setMinTiles(256);
      analyst.run("CALL system.rebalance()");
      compare(analyst);
      cluster.kill("worker-3");
      compare(analyst);

      assertThat(plan(analyst, "by_start")).doesNotContain("colocated");
      analyst.run("ALTER TABLE by_start SET (tile_by = finish)");
      analyst.run(
          "ALTER TABLE by_finish RENAME finish TO last; ALTER TABLE by_finish ALTER start SET NOT NULL");
      analyst.run("ALTER TABLE by_finish RENAME last TO finish");
      compare(analyst);
      analyst.run(
          "CREATE TABLE few (a geometry, finish geometry); INSERT INTO few VALUES (NULL, ST_Point(1, 1, 4326))");
      analyst.run("ALTER TABLE few SET (tile_by = 'finish')");
      assertThat(plan(analyst, "few")).contains("colocated");
      assertThat(
              analyst.run(
                  "SELECT name FROM system.definitions WHERE sql LIKE '%) WITH (tile_by = %finish%)' ORDER BY 1"))
          .containsExactly("by_finish", "by_start", "few");
      assertThatThrownBy(() -> analyst.run("ALTER TABLE by_start SET (tile_by = fare)"))
          .hasMessageContaining("neither geometry nor geography");
    }
  }

  private static String plan(SqlClient analyst, String table) throws SQLException {
    return analyst
        .run(
            "EXPLAIN SELECT count(*) FROM " + table + " JOIN zones z ON ST_Intersects(z.g, finish)")
        .toString();
  }

  /** Twice, since join indexes fill as queries run. */
  private static void compare(SqlClient analyst) throws SQLException {
    for (String query : QUERIES) {
      List<String> placed = analyst.run(query.replace("trips", "by_finish"));
      assertThat(analyst.run(query.replace("trips", "by_start"))).as(query).isEqualTo(placed);
      assertThat(analyst.run(query.replace("trips", "by_start"))).as(query).isEqualTo(placed);
    }
  }
}
