package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;

/** A copy that only serves reads gets every load, and counts in no quorum. */
class ReadCopiesTest {
  private static final String TOTALS = "SELECT count(*), sum(id) FROM spots";

  private static String spots(int first, int last) {
    return "SELECT id, ST_Point(id * 37 %% 89, id * 11 %% 83) geom FROM generate_series(%d, %d) id"
        .formatted(first, last);
  }

  @Test
  void testReaderAnswersAloneButCountsForNoLoad() throws SQLException {
    try (TestCluster cluster = new TestCluster(6);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run("CREATE TABLE spots AS " + spots(1, 20_000));
      sql.run("CALL system.rebalance()");
      Layout before = cluster.catalog().latest().layout();
      List<String> mirrors = before.replicaSets().getFirst().replicas();
      List<String> readers = before.replicaSets().getLast().replicas();
      Layout copied =
          new Layout(
              before.tiles().stream()
                  .map(tile -> tile.replicas().equals(mirrors) ? tile.withReaders(readers) : tile)
                  .toList());
      try (var lease = cluster.catalog().openWrite()) {
        cluster
            .catalog()
            .update(
                lease,
                base -> new CatalogChange(base.withVersion(base.version() + 1).withLayout(copied)));
      }
      for (int step = 0; step < 10; step++) {
        sql.run("INSERT INTO spots " + spots(20_001 + 10 * step, 20_010 + 10 * step));
        assertThat(sql.run("SELECT count(*) FROM spots"))
            .containsExactly("" + (20_010 + 10 * step));
      }
      sql.run("DELETE FROM spots WHERE id % 1000 = 0");
      List<String> totals = sql.run(TOTALS);
      TestCluster.await(
          () ->
              RepairPlan.copies(
                      copied,
                      cluster.catalog().latest().logs(),
                      new ControlClient(cluster.catalog(), cluster.node("coordinator-1").client())
                          .replicaReports())
                  .isEmpty());

      mirrors.forEach(cluster::kill);

      assertThat(sql.run(TOTALS)).isEqualTo(totals);
      assertThat(sql.failure("INSERT INTO spots " + spots(30_001, 30_100))).isEqualTo("58000");
    }
  }
}
