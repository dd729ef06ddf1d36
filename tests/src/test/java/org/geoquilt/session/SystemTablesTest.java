package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SystemTablesTest {
  private static final String HEALTH = "SELECT min(healthy_replicas) FROM system.tiles";

  @Test
  void theyShowTheWholeClusterFromAnyGateway() throws SQLException {
    try (TestCluster cluster = new TestCluster(3, 3);
        SqlClient ann = new SqlClient(cluster.connect(1));
        SqlClient bob = new SqlClient(cluster.connect(2))) {
      ann.run("CALL system.rebalance()");
      ann.createNumbers();
      ann.run("SET application_name = 'census'");
      ann.run("SELECT sum(n) FROM numbers");

      assertThat(
              bob.run(
                  "SELECT sql, state, cpu_ms > 0 FROM system.queries WHERE application_name = 'census'"))
          .containsExactly("SELECT sum(n) FROM numbers|finished|t");
      assertThat(
              bob.run("SELECT count(*), count(*) FILTER (WHERE leader) FROM system.coordinators"))
          .containsExactly("3|1");
      assertThat(
              bob.run(
                  "SELECT count(*) FROM system.tiles WHERE ST_Intersects(geom, ST_SetSRID(ST_MakePoint(-120.3, 33.3), 4326))"))
          .doesNotContain("0");
      TestCluster.await(() -> bob.sees(HEALTH, "3"));
      assertThat(bob.run("SELECT name, state FROM system.workers WHERE tiles > 0 AND bytes > 0"))
          .containsExactly("worker-1|up", "worker-2|up", "worker-3|up");

      cluster.kill("worker-2");
      assertThat(bob.run(HEALTH)).containsExactly("2");
      TestCluster.await(
          () -> bob.sees("SELECT name FROM system.workers WHERE state = 'down'", "worker-2"));
    }
  }

  @Test
  @Tag("slow")
  void aQueryShowsHowFarItHasComeBeforeAnyTaskEnds() throws Exception {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient ann = new SqlClient(cluster.connect());
        SqlClient bob = new SqlClient(cluster.connect());
        Statement slow = ann.connection().createStatement()) {
      ann.run("CREATE TABLE many AS SELECT n FROM generate_series(1, 1000000) n");
      ann.run("SET application_name = 'slow'");
      FutureTask<Boolean> query =
          new FutureTask<>(() -> slow.execute("SELECT max(md5(repeat(n::text, 5000))) FROM many"));
      Thread.startVirtualThread(query);
      TestCluster.await(
          () ->
              bob.sees(
                  "SELECT percent BETWEEN 1 AND 30 FROM system.progress WHERE application_name = 'slow'",
                  "t"));
      slow.cancel();
      assertThatThrownBy(query::get).hasMessageContaining("cancel");
    }
  }
}
