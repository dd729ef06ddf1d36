package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.node.TestCluster;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Repairs and moves on a real cluster in which every node is up, but some links are silent. */
@Tag("slow")
class DeadLinksTest {
  private static final String CONTROLLER = "coordinator-1";

  private final ServerSocket silence = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
  private final TestCluster cluster = new TestCluster(5);
  private final Catalog catalog = cluster.catalog();
  private final RpcClient client =
      new RpcClient(name -> catalog.members().named(name).map(Member::address), Optional.empty());
  private final ControlClient control = new ControlClient(catalog, client);

  DeadLinksTest() throws IOException {}

  @BeforeEach
  void load() throws SQLException {
    try (SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          "CREATE TABLE places AS SELECT ST_MakePoint(n % 150 * 0.1, n / 150 * 0.1) g"
              + " FROM generate_series(1, 20000) n");
    }
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    cluster.close();
    silence.close();
  }

  @Test
  void aWorkerWithOneLinkLeftEachWayIsRebuiltAndTakesPartInAMove() {
    cluster.kill("worker-2");
    cluster.wipe("worker-2");
    cut(CONTROLLER, "worker-2");
    List.of("worker-1", "worker-3", "worker-4").forEach(peer -> cut("worker-2", peer));
    List.of("worker-3", "worker-4").forEach(peer -> cut(peer, "worker-2"));
    cluster.start("worker-2");
    await(this::isWhole);

    control.drain("worker-4", () -> {});

    assertThat(catalog.refreshLayout().workers()).hasSize(4).contains("worker-2");
    assertThat(isWhole()).isTrue();
  }

  @Test
  void aRebalanceGoesOnWithoutAWorkerThatNobodyReaches() {
    cut(CONTROLLER, "worker-2");
    IntStream.rangeClosed(1, 5).forEach(number -> cut("worker-" + number, "worker-2"));

    control.rebalance(() -> {});

    assertThat(catalog.refreshLayout().workers()).hasSize(4).doesNotContain("worker-2");
    assertThat(isWhole()).isTrue();
  }

  private void cut(String caller, String called) {
    cluster.cut(caller, called, silence.getLocalPort());
  }

  private boolean isWhole() {
    Snapshot snapshot = catalog.latest();
    return Arrays.stream(
            control.replicaReports().healthyReplicas(snapshot.layout(), snapshot.logs()))
        .allMatch(healthy -> healthy == 3);
  }
}
