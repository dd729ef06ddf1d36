package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What workers tell the controller, and the controller tells an operator, of their work. */
class WorkTracingTest {
  /**
   * Only rows in the south-west are dear. The spots are one block, and the many are traced by runs.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"spots s", "spots s JOIN zones z ON ST_Intersects(z.geom, s.geom)", "many s"})
  void testTracesFindTheDearRowsOfOneBatch(String from) throws SQLException {
    String query =
        "SELECT count(*), count(CASE WHEN dear THEN ST_Buffer(s.geom, 1, 500) END) FROM " + from;
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run(
          """
          CREATE TABLE spots AS SELECT x < 16 AND y < 16 AS dear, ST_Point(x + 0.5, y + 0.5) AS geom
          FROM generate_series(0, 31) x, generate_series(0, 31) y;
          CREATE TABLE many AS SELECT x < 128 AND y < 128 AND (x + y * 3) % 64 = 0 AS dear, ST_Point(x / 8.0, y / 8.0) AS geom
          FROM generate_series(0, 255) x, generate_series(0, 255) y;
          CREATE TABLE zones AS SELECT ST_MakeEnvelope(x, 0, x + 8, 32) AS geom FROM generate_series(0, 24, 8) x
          """);
      List<String> answer = sql.run(query);
      List<Sample> traces = new ArrayList<>();
      while (traces.size() < 20) {
        assertThat(sql.run(query)).isEqualTo(answer);
        Sample places =
            cluster
                .node("coordinator-1")
                .client()
                .call(
                    "worker-1", WorkReport.ASK, new WorkReport.Request(true), Duration.ofMinutes(1))
                .profile()
                .places();
        if (places.weight() > 0) {
          traces.add(places);
        }
      }

      Sample all = Sample.merge(traces);
      double dear = 0;
      for (int at = 0; at < all.keys().length; at++) {
        var place = Cell.around(all.keys()[at], Grid.LEVELS).box();
        dear += place.minX() < 16 && place.minY() < 16 ? all.weights()[at] : 0;
      }
      assertThat(dear / all.weight()).isGreaterThan(0.7);
      sql.run("CALL system.follow_work('off')");
      assertThat(cluster.catalog().note(Balancer.FOLLOWS_WORK)).contains(0L);
      TestCluster.await(
          () ->
              sql.sees("SELECT utilisation BETWEEN 0 AND 1, balancing FROM system.workers", "t|"));
    }
  }
}
