package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

class BroadcastOnClusterTest {
  /** Found by random SQL. The full join keeps the links at the gateway; the count is PostGIS's. */
  @Test
  void aBroadcastBelowAnotherJoinEdgeIsResolvedFirst() throws SQLException {
    try (TestCluster cluster = new TestCluster(2);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          """
          CREATE TABLE few AS SELECT id, ST_Point(id, 0) AS geom FROM generate_series(1, 3) id;
          CREATE TABLE points AS
            SELECT id, ST_Point(id % 10, id / 10) AS geom FROM generate_series(1, 30) id;
          CREATE TABLE squares AS
            SELECT id, ST_MakeEnvelope(id, 0, id + 1, 1) AS geom FROM generate_series(1, 3) id
          """);
      String query =
          """
          SELECT count(*)
          FROM squares e, squares a, few b FULL JOIN squares c ON b.id = c.id, points d
          WHERE ST_DWithin(c.geom::geography, d.geom::geography, 900)
            AND ST_DWithin(d.geom::geography, e.geom::geography, 900)
            AND b.id = d.id AND ST_DWithin(c.geom, a.geom, c.id)
            AND NOT EXISTS (SELECT 1 FROM points f WHERE f.id >= 3 AND ST_Intersects(e.geom, f.geom))
          """;
      assertThat(analyst.run(query)).containsExactly("0");
    }
  }
}
