package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.KnownBug;
import org.geoquilt.catalog.Part;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.cluster.replication.SegmentProtocol;
import org.geoquilt.metadata.Member;
import org.geoquilt.rpc.Incarnations;
import org.geoquilt.rpc.RpcClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a cluster has its original's names, addresses and secret, and gives out its ids. */
class CopiedClusterTest {
  private static final String COORDINATOR = "coordinator-1";
  private static final String WORKER = "worker-1";
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final SegmentProtocol.Parts NOTHING = new SegmentProtocol.Parts(List.of());

  private final TestCluster original = new TestCluster(1);
  @TempDir private Path scratch;

  @AfterEach
  void stop() {
    original.close();
  }

  @Test
  void aCopyOfAStoppedClusterNeitherReadsNorChangesItsWorkers() throws Exception {
    run(original, "CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
    original.kill(WORKER);
    Path directory = copyCoordinator();
    original.start(WORKER);
    run(original, "CREATE TABLE later AS SELECT * FROM t");
    Set<Long> parts =
        original.catalog().latest().parts().stream().map(Part::id).collect(Collectors.toSet());

    try (TestCluster copy = new TestCluster(directory, 1, 0)) {
      // Workers of tests get a new port at each start, and real ones keep theirs.
      copy.catalog().members().relocate(WORKER, address());
      for (Node caller : List.of(copy.node(COORDINATOR), copy.gateway(1))) {
        await(() -> worker(caller).address().equals(address()));
        RpcClient client = caller.client();
        Replicas.Discard all = Replicas.Discard.ofAborted(parts);
        assertThatThrownBy(() -> client.call(WORKER, SegmentProtocol.DISCARD, all, LIMIT))
            .hasMessageContaining("another copy");
        assertThatThrownBy(() -> client.call(WORKER, SegmentProtocol.PROBE, NOTHING, LIMIT))
            .hasMessageContaining("another copy");
        assertThatThrownBy(() -> client.open(WORKER, SegmentProtocol.RECEIVE).finish())
            .hasMessageContaining("another copy");
      }
    }

    assertThat(run(original, "SELECT sum(id) FROM t JOIN later USING (id)")).isEqualTo(45);
  }

  @Test
  void aNodeOfItsOwnClusterNeedNotHaveHeardOfAWorkersRestart() {
    long earlier = worker(original.node(WORKER)).incarnation();
    original.kill(WORKER);
    original.start(WORKER);

    for (String name : List.of(COORDINATOR, Coordinator.gatewayName(1))) {
      long caller = original.catalog().members().named(name).orElseThrow().incarnation();
      try (RpcClient cutOff =
          new RpcClient(
              _ -> Optional.of(address()),
              _ -> Optional.of(new Incarnations(caller, earlier)),
              Optional.empty())) {
        assertThat(cutOff.call(WORKER, SegmentProtocol.PROBE, NOTHING, LIMIT).incarnation())
            .isNotEqualTo(earlier);
      }
    }
  }

  @Test
  @KnownBug(name = "copy-of-a-running-cluster", failsWith = "Expecting code to raise")
  void norDoesACopyThatWasMadeWhileTheWorkerRan() throws IOException {
    try (TestCluster copy = new TestCluster(copyCoordinator(), 1, 0)) {
      RpcClient client = copy.gateway(1).client();
      assertThatThrownBy(() -> client.call(WORKER, SegmentProtocol.PROBE, NOTHING, LIMIT))
          .hasMessageContaining("another copy");
    }
  }

  /** Stops it meanwhile. Returns the directory of the new cluster. */
  private Path copyCoordinator() throws IOException {
    original.kill(COORDINATOR);
    Path from = original.directory(COORDINATOR);
    Path cluster = Files.createDirectory(scratch.resolve("copy"));
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, cluster.resolve(COORDINATOR).resolve(from.relativize(file)));
      }
    }
    original.start(COORDINATOR);
    return cluster;
  }

  private String address() {
    return original.node(WORKER).address().toString();
  }

  private static Member worker(Node seenBy) {
    return seenBy.catalog().members().named(WORKER).orElseThrow();
  }

  /** The first value of the answer, or 0. */
  private static long run(TestCluster cluster, String sql) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return 0;
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getLong(1) : 0;
    }
  }
}
