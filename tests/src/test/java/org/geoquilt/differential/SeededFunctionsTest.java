package org.geoquilt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Functions whose result PostGIS leaves open give one result under every plan and layout. */
@Tag("slow")
class SeededFunctionsTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void start() {
    cluster = new TestCluster(4);
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new SqlClient(cluster.connect());
  }

  private static final List<String> QUERIES =
      List.of(
          "SELECT id, ST_GeneratePoints(ST_Buffer(geom, 1), 3, id) FROM %s s",
          "SELECT id, ST_ClusterKMeans(geom, 7) OVER () FROM %s s",
          "SELECT id, ST_ClusterKMeans(geom, 3) OVER (PARTITION BY id / 500) FROM %s s",
          "SELECT id, ST_ClusterDBSCAN(geom, 2, 5) OVER () FROM %s s",
          "SELECT id, ST_ClusterDBSCAN(ST_Expand(geom, 1), 3, 5) OVER (PARTITION BY id / 500) FROM %s s");

  @Test
  void testResultsDependOnNeitherPlanNorLayout() throws SQLException {
    sql.run(
        "CREATE TABLE spots AS SELECT i AS id, ST_Point(i * i % 101, i * i % 9973 % 97) AS geom FROM generate_series(1, 3000) i ORDER BY i");
    Map<String, List<String>> expected = new HashMap<>();
    for (String query : QUERIES) {
      expected.put(query, sql.run(query.formatted("spots") + " ORDER BY id"));
    }
    for (int tiles : List.of(16, 128)) {
      cluster.catalog().setMinTiles(tiles);
      sql.run("CALL system.rebalance()");
      for (int gathered : List.of(0, 1 << 18)) {
        sql.run("SET geoquilt.gather_rows = " + gathered);
        for (String query : QUERIES) {
          for (String rows :
              List.of(
                  "spots", "(SELECT id, ST_Translate(geom, 0, 0) AS geom FROM spots OFFSET 0)")) {
            assertThat(sql.run(query.formatted(rows) + " ORDER BY id"))
                .as("%s on %d tiles, gathering %d rows", query.formatted(rows), tiles, gathered)
                .isEqualTo(expected.get(query));
          }
        }
      }
    }
  }
}
