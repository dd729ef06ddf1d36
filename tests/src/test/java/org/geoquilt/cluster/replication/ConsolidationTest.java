package org.geoquilt.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ConsolidationTest {
  private static final int WORKERS = 8;
  private static final String QUERY = "SELECT count(*), sum(i), sum(ST_Area(geom)) FROM plots";

  @Test
  void afterARepairAndADrainEachWorkerHasOneSegmentAgain() throws SQLException {
    try (TestCluster cluster = new TestCluster(WORKERS);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          """
          CREATE TABLE plots AS SELECT i, ST_Expand(ST_Point(i % 200, i / 200), 2) AS geom
          FROM generate_series(1, 30000) i
          """);
      List<String> answer = analyst.run(QUERY);
      analyst.run("CALL system.rebalance()");
      cluster.kill("worker-1");
      cluster.wipe("worker-1");
      cluster.start("worker-1");
      analyst.run("CALL system.drain('worker-2')");

      TestCluster.await(
          () ->
              analyst.sees("SELECT min(healthy_replicas) FROM system.tiles", "3")
                  && IntStream.rangeClosed(1, WORKERS)
                      .allMatch(
                          number ->
                              cluster
                                      .directory("worker-" + number)
                                      .resolve("segments")
                                      .toFile()
                                      .list((_, name) -> name.endsWith(".segment"))
                                      .length
                                  <= 1));
      assertThat(analyst.run(QUERY)).isEqualTo(answer);
    }
  }
}
