package org.geoquilt.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks what {@code status} and {@code settle} say of the tiles of a real cluster. */
@Tag("slow")
class TileHealthTest {
  @Test
  void testWorkersThatAreUpWithEmptyDisksDoNotServe() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
      assertThat(TileHealth.of(serverOf(cluster)).allServe()).isTrue();

      cluster.kill("worker-1");
      cluster.wipe("worker-1");
      cluster.start("worker-1");

      TileHealth health = TileHealth.of(serverOf(cluster));
      assertThat(health.allServe()).isFalse();
      assertThat(health.describe()).last().asString().startsWith("Some tiles have no replica");
    }
  }

  @Test
  void testGrownClusterSettlesOnlyWithThreeReplicas() throws InterruptedException, SQLException {
    try (TestCluster cluster = new TestCluster(2);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
      Settling settling = new Settling(serverOf(cluster));
      settling.await(Duration.ofMinutes(3));

      cluster.start("worker-3");
      TestCluster.await(
          () -> client.sees("SELECT count(*) FROM system.workers WHERE state = 'up'", "3"));
      settling.await(Duration.ofMinutes(3));

      assertThat(client.run("SELECT min(healthy_replicas) FROM system.tiles")).containsExactly("3");
    }
  }

  @Test
  void testRoleThatSeesNoTilesIsNotToldThatAllIsWell() throws Exception {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE USER watcher PASSWORD 'x' IN ROLE reader");
      client.run("CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
      BenchServer watcher =
          new BenchServer(List.of("127.0.0.1:" + cluster.port(1)), "geoquilt", "watcher", "x");
      new Settling(watcher).await(Duration.ofMinutes(3));

      client.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
      assertThat(StatusCommand.showMembers(watcher)).isFalse();
      assertThatThrownBy(() -> new Settling(watcher).await(Duration.ofDays(1)))
          .hasMessageContaining("cannot see");
    }
  }

  @Test
  void testLastGatewayCannotBeSpared() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(1)) {
      new Settling(serverOf(cluster)).await(Duration.ofMinutes(3));
      String dead = "127.0.0.1:" + FreePorts.take(1);
      BenchServer both =
          new BenchServer(
              List.of("127.0.0.1:" + cluster.port(1), dead),
              "geoquilt",
              "geoquilt",
              TestCluster.PASSWORD);
      assertThat(new Settling(both).troubles())
          .containsExactly("the gateway " + dead + " does not answer");
    }
  }

  @Test
  void testDeadWorkerWithoutTilesFailsStatusUnlessItIsDrained() throws Exception {
    try (TestCluster cluster = new TestCluster(4);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CALL system.drain('worker-4')");
      cluster.kill("worker-4");
      TestCluster.await(
          () -> client.sees("SELECT tiles FROM system.workers WHERE state = 'down'", "0"));
      TestCluster.await(() -> new Settling(serverOf(cluster)).troubles().isEmpty());
      assertThat(StatusCommand.showMembers(serverOf(cluster))).isTrue();

      client.run("CALL system.undrain('worker-4')");
      assertThat(StatusCommand.showMembers(serverOf(cluster))).isFalse();
    }
  }

  private static BenchServer serverOf(TestCluster cluster) {
    return new BenchServer(
        List.of("127.0.0.1:" + cluster.port(1)), "geoquilt", "geoquilt", TestCluster.PASSWORD);
  }
}
