package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TreeBroadcastTest {
  private static final int WORKERS = 16;
  private static final long SIDE_BYTES = 20_000 * 32;
  private static final String JOIN =
      "SELECT count(*), count(DISTINCT left(b.hash, a.id % 2)) FROM t a"
          + " JOIN (SELECT id, hash FROM t WHERE id <= 20000) b"
          + " ON a.id % 20000 + 1 = b.id";

  @Test
  void noNodeSendsABroadcastToAllAndADeadParentIsPassedOver() throws SQLException {
    try (TestCluster cluster = new TestCluster(WORKERS);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          "CREATE TABLE t AS SELECT id, md5(id::text) AS hash, ST_Point(id % 997, id % 991) AS geom"
              + " FROM generate_series(1, 200000) id");
      analyst.run("CALL system.rebalance()");
      assertThat(analyst.run(JOIN)).containsExactly("200000|17");
      String cost = "SELECT %s FROM system.queries WHERE sql LIKE 'SELECT count(*), count(D%%'";
      assertThat(analyst.run(cost.formatted("workers"))).containsExactly("" + WORKERS);
      assertThat(Long.parseLong(analyst.run(cost.formatted("exchanged_bytes")).getFirst()))
          .isGreaterThan(WORKERS * SIDE_BYTES);
      assertThat(Long.parseLong(analyst.run(cost.formatted("busiest_node_bytes")).getFirst()))
          .isBetween(SIDE_BYTES, 8 * SIDE_BYTES);

      List<String> plan = analyst.run("EXPLAIN ANALYZE " + JOIN);
      assertThat(plan)
          .anyMatch(line -> line.matches("Stage \\d, right side of a join: 20000 rows, .*"))
          .anyMatch(
              line -> line.matches("  Most CPU: \\d+ ms on worker-\\d+; bytes: .*; memory: .*"));

      cluster.kill("worker-1");
      assertThat(analyst.run(JOIN)).containsExactly("200000|17");
    }
  }
}
