package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A giant that many rows share crosses the network a few times, and not with each of them. */
@Tag("slow")
class RepeatedGiantsTest {
  private static final int WORKERS = 6;
  private static final TestCluster CLUSTER = new TestCluster(WORKERS);
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    analyst = new SqlClient(CLUSTER.connect());
    analyst.run(
        """
        CREATE TABLE dust AS SELECT 1 AS n, ST_Point(i % 200 / 2.0 + 0.2, i / 200 / 2.0 + 0.1) AS g FROM generate_series(0, 39799) i;
        CREATE TABLE ponds AS SELECT ST_Expand(ST_Point(i % 80 + 10.2, i / 80 + 10.2), 0.1) AS g FROM generate_series(0, 6399) i;
        CREATE TABLE plots AS SELECT ST_Translate(g, 0.5, 0.5) AS g FROM ponds;
        INSERT INTO plots SELECT ST_MakeEnvelope(1, i + 0.4, 99, i + 0.5) FROM generate_series(1, 98) i;
        INSERT INTO ponds SELECT ST_Segmentize(ST_MakeEnvelope(0, 0, 100, 100), 0.0025);
        CREATE TABLE parks AS SELECT ST_Segmentize(ST_MakeEnvelope(0, 25 * i, 100, 25 * i + 24.99), 0.12) AS g FROM generate_series(0, 3) i;
        CREATE TABLE huts AS SELECT ST_Expand(ST_Point(i % 5 * 20 + 10, i / 5 * 25 + 10), 1) AS g FROM generate_series(0, 19) i
        """);
    CLUSTER.catalog().setMinTiles(256);
    analyst.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    CLUSTER.close();
  }

  private static long exchanged(String query, String answer) throws SQLException {
    assertThat(analyst.run(query)).containsExactly(answer);
    return Long.parseLong(
        analyst
            .run("SELECT exchanged_bytes FROM system.queries WHERE sql = '" + query + "'")
            .getFirst());
  }

  @Test
  void inTheAnswersToRemoteProbes() throws SQLException {
    String query =
        "SELECT count(*) FILTER (WHERE ST_Area(ST_Intersection(a.g, b.g)) > 1) FROM plots a JOIN ponds b ON ST_Intersects(a.g, b.g)";
    assertThat(exchanged(query, "98")).isLessThan(6L * WORKERS * 16 * 160_000);
  }

  @Test
  void asTheProbeOfAnEdgeThatFollowsADistanceJoin() throws SQLException {
    String query =
        "SELECT count(d.n) FROM parks p LEFT JOIN dust d ON ST_DWithin(p.g, d.g, 0.001) JOIN huts h ON ST_Intersects(p.g, h.g)";
    assertThat(exchanged(query, "199000")).isLessThan(20 << 20);
    String plan = String.join("\n", analyst.run("EXPLAIN ANALYZE " + query));
    assertThat(plan)
        .as("each park is searched for a few times")
        .containsPattern("tree search: \\d{1,3}\\b");
  }

  @Test
  void asTheSourceOfAComputedProbe() throws SQLException {
    String query =
        "SELECT count(d.n) FROM parks p LEFT JOIN dust d ON ST_DWithin(p.g, d.g, 0.001) LEFT JOIN huts h ON ST_Intersects(ST_Translate(p.g, 0.5, 0), h.g)";
    assertThat(String.join("\n", analyst.run("EXPLAIN ANALYZE " + query)))
        .as("each park is moved, and searched for, a few times")
        .containsPattern("tree search: \\d{1,3}\\b");
    assertThat(exchanged(query, "199000")).isLessThan(20 << 20);
  }

  @Test
  void testGiantsChosenByALimitAreNotExchangedWithEachOfTheirPoints() throws SQLException {
    analyst.run(
        """
        CREATE TABLE reserves AS SELECT ST_Buffer(ST_Point(2 + i % 3 * 3, 2.5 + i / 3 * 5), 1.5 + i / 10.0, 500) AS g FROM generate_series(0, 5) i;
        CREATE TABLE sightings AS SELECT i % 293 AS day, ST_Point(i % 200 / 20.0, i / 200 / 20.0) AS g FROM generate_series(0, 39999) i;
        CREATE TABLE burns AS SELECT i AS day, ST_Expand(ST_Point(i % 16 * 0.6, i / 16 * 0.6), 0.1) AS g FROM generate_series(0, 255) i
        """);
    String query =
        "SELECT count(*) FROM (SELECT g FROM reserves ORDER BY ST_Area(g) DESC LIMIT 3) r JOIN sightings s ON ST_DWithin(r.g, s.g, 0.01) JOIN burns b ON ST_Intersects(r.g, b.g) AND b.day = s.day";
    assertThat(String.join("\n", analyst.run("EXPLAIN " + query)))
        .doesNotContainPattern("Spatial exchange.*\\s+-> Inner spatial join on st_dwithin");
    assertThat(exchanged(query, "1508")).isLessThan(20 << 20);
  }

  @Test
  void inTheRowsOfASort() throws SQLException {
    String query =
        "SELECT sum(ST_NumGeometries(g) * k) FROM (SELECT p.g, ntile(1) OVER (ORDER BY ST_X(d.g)) k FROM dust d JOIN parks p ON ST_Intersects(p.g, d.g)) ranked";
    assertThat(exchanged(query, "39800")).isLessThan(20 << 20);
    assertThat(
            analyst.run(
                "SELECT spilled_bytes < 20 << 20 FROM system.queries WHERE sql = '" + query + "'"))
        .containsExactly("t");
  }

  /** Each batch of a shuffle brings a copy of its own. */
  @Test
  void testCopiesFromAShuffleAreSearchedForOnce() throws SQLException {
    String query =
        "SELECT count(*) FROM (SELECT any_value(p.g) AS g FROM dust d JOIN parks p ON ST_Intersects(p.g, d.g) GROUP BY ST_X(d.g), ST_Y(d.g)) q WHERE EXISTS (SELECT FROM plots h WHERE ST_Intersects(h.g, q.g))";
    try (SqlClient shuffling = new SqlClient(CLUSTER.connect())) {
      shuffling.run("SET geoquilt.gather_rows = 5000");
      assertThat(shuffling.run(query)).containsExactly("39800");
      assertThat(String.join("\n", shuffling.run("EXPLAIN ANALYZE " + query)))
          .containsPattern("tree search: \\d{1,2}\\b");
    }
  }
}
