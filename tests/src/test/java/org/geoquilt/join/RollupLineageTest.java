package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

/** Rollups know shapes by their ids, so they must notice when an id comes to mean other values. */
class RollupLineageTest {
  private static final int POINTS = 20_000;
  private static final String JOIN =
      "SELECT sum(s.one * a.weight) FROM seen s JOIN areas a ON ST_Intersects(s.geom, a.geom) WHERE a.id > -";

  @Test
  void testRollupsFollowTheColumnsOfShapes() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run(
          """
          CREATE TABLE seen AS SELECT 1 AS one, ST_Point(i %% 200, i / 200) AS geom FROM generate_series(1, %d) i;
          CREATE TABLE areas AS SELECT 1 AS id, ST_MakeEnvelope(-1, -1, 300, 300) AS geom
          """
              .formatted(POINTS));
      for (int weight : new int[] {2, 3}) {
        sql.run("BEGIN; ALTER TABLE areas ADD weight int DEFAULT " + weight);
        assertSumsWith(weight, sql);
        sql.run(weight == 2 ? "ROLLBACK" : "COMMIT");
      }
      sql.run("ALTER TABLE areas ALTER weight TYPE int USING weight + 1");
      assertSumsWith(4, sql);
      sql.run("BEGIN; UPDATE areas SET weight = 5");
      assertSumsWith(5, sql);
      sql.run("ROLLBACK; BEGIN; UPDATE areas SET weight = 6; SAVEPOINT six");
      assertSumsWith(6, sql);
      sql.run("UPDATE areas SET weight = 7");
      assertSumsWith(7, sql);
      sql.run("ROLLBACK TO six; UPDATE areas SET weight = 8");
      assertSumsWith(8, sql);
      sql.run("ROLLBACK");
      assertSumsWith(4, sql);
    }
  }

  /** The bound rules out the whole of the first load, whose shapes a rollup has all the same. */
  @Test
  void testRollupsHaveTheShapesThatABoundOfIdsRulesOut() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      String squares =
          "SELECT i AS id, ST_Expand(ST_Point(i %% 200, i / 200 %% 200), 0.4) AS geom FROM generate_series(%d, %d) i";
      sql.run(
          "CREATE TABLE seen AS SELECT ST_Point(i % 200, i / 200) AS geom FROM generate_series(0, 39999) i");
      sql.run("CREATE TABLE areas AS " + squares.formatted(0, 39_999));
      String last = sql.run("SELECT max(ctid) FROM areas").getFirst();
      sql.run("INSERT INTO areas " + squares.formatted(40_000, 41_999));
      String query =
          "SELECT count(*) FROM seen s JOIN areas a ON ST_Intersects(s.geom, a.geom) WHERE a.ctid > "
              + last;
      for (int run = 0; run < 150; run++) {
        assertThat(sql.run(query)).containsExactly("2000");
      }
      assertThat(sql.run("EXPLAIN ANALYZE " + query)).anyMatch(line -> line.contains("rollup: "));
    }
  }

  private static void assertSumsWith(int weight, SqlClient sql) throws SQLException {
    for (int run = 0; run < 8; run++) {
      assertThat(sql.run(JOIN + run)).containsExactly(String.valueOf(weight * POINTS));
    }
    assertThat(sql.run("EXPLAIN ANALYZE " + JOIN + 9))
        .anyMatch(line -> line.contains("rollup: " + POINTS));
  }
}
