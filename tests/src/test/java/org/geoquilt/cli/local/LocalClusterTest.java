package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.command.Machine;
import org.geoquilt.security.LocalCertificates;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @TempDir Path directory;

  private final int port = FreePorts.take(20);

  private LocalCluster.Request request(int workers, String only) {
    return new LocalCluster.Request(workers, null, 1, port, null, only, false, null, null, false);
  }

  private LocalCluster.Request requestZones(int workers, int zones) {
    return new LocalCluster.Request(workers, zones, 1, port, null, null, false, null, null, false);
  }

  private SqlClient connect() throws SQLException, IOException {
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/g",
            "geoquilt",
            Files.readString(directory.resolve("password")).strip()));
  }

  /** As another account on the machine would begin {@code reset-password}. */
  private void readAsStranger() throws IOException {
    String servers =
        ClusterTopology.read(directory.resolve("cluster.properties"))
            .orElseThrow()
            .ensemble()
            .servers();
    try (Catalog catalog =
        new Catalog(new ZooKeeperStore(servers, Duration.ofSeconds(2), Optional.empty()))) {
      catalog.requireMigrated();
    }
  }

  @Test
  @Tag("slow")
  void dataSurvivesTheKillingOfEveryProcessAndTheLossOfADirectory() throws Exception {
    LocalCluster cluster = new LocalCluster(directory, System.out);
    try {
      cluster.up(request(3, null));
      try (SqlClient analyst = connect()) {
        analyst.run("CREATE TABLE numbers (n integer)");
        analyst.copy("numbers", "1\n2\n3\n");
      }
      Map<String, ProcessHandle> first = cluster.processes().running();
      assertThat(first)
          .containsOnlyKeys("coordinator-1", "gateway-1", "worker-1", "worker-2", "worker-3");
      assertThat(Files.readString(directory.resolve("worker-2/pid")).strip())
          .isEqualTo(Long.toString(first.get("worker-2").pid()));
      assertThat(cluster.keys().environmentFile())
          .content()
          .contains("export PGPORT=" + port + "\n");
      assertThat(LocalCertificates.beside(directory.resolve("gateway-2")))
          .isPresent()
          .isEqualTo(cluster.keys().certificates());
      assertThatThrownBy(this::readAsStranger).hasMessageContaining("cannot be reached");

      first.values().forEach(ProcessHandle::destroyForcibly);
      await(() -> first.values().stream().noneMatch(ProcessHandle::isAlive));
      MoreFiles.deleteRecursively(
          directory.resolve("worker-1"), RecursiveDeleteOption.ALLOW_INSECURE);
      cluster.up(request(3, "coordinator-1"));
      assertThat(cluster.processes().running()).containsOnlyKeys("coordinator-1");
      cluster.up(request(4, null));

      try (SqlClient analyst = connect()) {
        assertThat(analyst.run("SELECT sum(n) FROM numbers")).containsExactly("6");
      }
      assertThat(cluster.down()).isEqualTo(6);
      assertThat(cluster.processes().running()).isEmpty();
    } finally {
      cluster.down();
    }
  }

  @Test
  @Tag("slow")
  void testZonesAreKeptForRestartedAndAddedWorkers() throws Exception {
    LocalCluster cluster = new LocalCluster(directory, System.out);
    try {
      assertThatThrownBy(() -> cluster.up(requestZones(2, 0))).hasMessageContaining("at least 1");
      cluster.up(requestZones(2, 2));
      assertThatThrownBy(() -> cluster.up(requestZones(2, 3)))
          .hasMessageContaining("stop the cluster first");
      cluster.processes().stop(List.of(cluster.processes().running().get("worker-2")));
      cluster.up(request(3, null));

      try (SqlClient analyst = connect()) {
        assertThat(analyst.run("SELECT host FROM system.workers ORDER BY name"))
            .containsExactly("zone-1", "zone-2", "zone-1");
      }
    } finally {
      cluster.down();
    }
  }

  @Test
  void portsAreChosenPastThoseThatAreTakenAndThenKept() {
    ClusterTopology shape =
        ClusterTopology.create(100, 3, each -> each != 115).grownTo(2, _ -> true);

    assertThat(shape.ensemble()).hasToString("127.0.0.1:110,127.0.0.1:116,127.0.0.1:120");
    assertThat(shape.grownTo(3, each -> each > 127).workerPorts()).containsExactly(124, 125, 128);
  }

  @Test
  void aMachineKnowsHowManyWorkersFit() {
    assertThat(new Machine(32, 125 << 10, 32_768).objection(3, 1000)).isEmpty();
    assertThat(new Machine(4, 8 << 10, 32_768).objection(3, 1000).orElseThrow())
        .contains("of memory", "At most 65 workers fit");
    assertThat(new Machine(32, 125 << 10, 4096).objection(3, 1000).orElseThrow())
        .contains("threads");
  }
}
