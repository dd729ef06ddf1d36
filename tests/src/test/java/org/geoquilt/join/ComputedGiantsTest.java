package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A computed giant leaves its home about once, in pieces, however many workers it crosses. */
@Tag("slow")
class ComputedGiantsTest {
  private static final long GIANT_BYTES = 16 * 40_000;

  private static final String TABLES =
      """
      CREATE TABLE dust AS SELECT ST_Point(i % 200 / 2.0, i / 400.0) AS g FROM generate_series(0, 39999) i;
      CREATE TABLE plots AS SELECT ST_Expand(g, 0.2) AS g FROM dust;
      CREATE TABLE giants AS SELECT ST_Buffer(ST_Point(50.01, 50.02), 45, 10000) AS g
      """;

  @Test
  void forPointsShapesAndDistances() throws SQLException {
    try (TestCluster cluster = new TestCluster(9);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(TABLES);
      cluster.catalog().setMinTiles(256);
      analyst.run("CALL system.rebalance()");
      for (String table : List.of("dust", "plots")) {
        for (String condition : List.of("ST_Intersects(%s, %s)", "ST_DWithin(%s, %s, 0.3)")) {
          String join = "SELECT count(*) FROM " + table + " a JOIN giants b ON " + condition;
          String computed = join.formatted("ST_FlipCoordinates(a.g)", "ST_FlipCoordinates(b.g)");
          assertThat(analyst.run(computed)).isEqualTo(analyst.run(join.formatted("a.g", "b.g")));
          List<String> bytes =
              analyst.run(
                  "SELECT exchanged_bytes FROM system.queries WHERE sql = '" + computed + "'");
          assertThat(Long.parseLong(bytes.getFirst())).as(computed).isLessThan(3 * GIANT_BYTES);
        }
      }
    }
  }
}
