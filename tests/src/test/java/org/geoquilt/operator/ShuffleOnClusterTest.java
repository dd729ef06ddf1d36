package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

/** Groupings and joins too large for the gateway, through a real client, while a worker dies. */
class ShuffleOnClusterTest {
  private static final String GROUPS =
      "SELECT n, count(*) FROM (SELECT count(*) AS n FROM t GROUP BY id % 300000) g"
          + " GROUP BY n ORDER BY n";
  private static final String JOIN =
      "SELECT count(*), sum(a.id) FROM t a JOIN t b ON a.id = b.id + 1";

  @Test
  void everyRowCountsOnce() throws SQLException {
    try (TestCluster cluster = new TestCluster(4);
        SqlClient analyst = new SqlClient(cluster.connect());
        SqlClient watcher = new SqlClient(cluster.connect())) {
      analyst.run(
          "CREATE TABLE t AS SELECT id, ST_Point(id % 97, id % 89) AS geom"
              + " FROM generate_series(1, 400000) id");
      assertThat(analyst.run(GROUPS)).containsExactly("1|200000", "2|100000");

      var killed =
          CompletableFuture.runAsync(
              () -> {
                String underWay =
                    "SELECT count(*) > 0 FROM system.queries WHERE sql LIKE '%t a JOIN%'"
                        + " AND sql NOT LIKE '%system%' AND workers > 0";
                TestCluster.await(() -> watcher.sees(underWay, "t"));
                cluster.kill("worker-2");
              },
              Thread::startVirtualThread);
      assertThat(analyst.run(JOIN)).containsExactly("399999|80000199999");
      killed.join();
      assertThat(analyst.run(GROUPS)).containsExactly("1|200000", "2|100000");
    }
  }
}
