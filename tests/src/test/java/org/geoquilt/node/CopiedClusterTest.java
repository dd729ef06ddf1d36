package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.cluster.replication.SegmentProtocol;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.geoquilt.rpc.Incarnations;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.storage.PartRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a cluster has its original's names, addresses and secret, and gives out its ids. */
class CopiedClusterTest {
  private static final String COORDINATOR = "coordinator-1";
  private static final String WORKER = "worker-1";
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final SegmentProtocol.Logs NOTHING = new SegmentProtocol.Logs(List.of());

  private final TestCluster original = new TestCluster(1);
  @TempDir private Path scratch;

  @AfterEach
  void stop() {
    original.close();
  }

  @Test
  @Tag("slow")
  void aCopyOfAStoppedClusterNeitherReadsNorChangesItsWorkers() throws Exception {
    run(original, "CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
    original.kill(WORKER);
    original.kill(COORDINATOR);
    Path directory = copy(COORDINATOR);
    original.start(COORDINATOR, WORKER);
    run(original, "CREATE TABLE later AS SELECT * FROM t");
    Set<Long> parts =
        original.catalog().latest().listedParts().stream()
            .map(PartRef::id)
            .collect(Collectors.toSet());
    // The operator calls it a move, and then starts the original again all the same.
    original.kill(COORDINATOR);

    try (TestCluster copy = new TestCluster(directory, 1, 0, Relocation.MOVE)) {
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

    original.start(COORDINATOR);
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
  void testCopyOfRunningCoordinatorNeedsAnOption() throws IOException {
    Path directory = copy(COORDINATOR);

    assertThatThrownBy(() -> new TestCluster(directory, 1, 0))
        .hasMessageContainingAll(original.directory(COORDINATOR).toString(), "--move", "--clone");
  }

  @Test
  void testMoveIsRefusedWhileTheOriginalRuns() throws IOException {
    Path directory = copy(COORDINATOR);

    assertThatThrownBy(() -> new TestCluster(directory, 1, 0, Relocation.MOVE))
        .hasMessageContaining("still running at " + original.ensemble().address(1));
  }

  @Test
  @Tag("slow")
  void testFalseMoveCannotCallTheOriginalsRunningWorker() throws Exception {
    run(original, "CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
    Path directory = copy(COORDINATOR);
    run(original, "INSERT INTO t VALUES (100)");
    original.kill(COORDINATOR);

    try (TestCluster copy = new TestCluster(directory, 1, 0, Relocation.MOVE)) {
      assertCannotCallWorker(copy);
    }

    original.start(COORDINATOR);
    assertThat(run(original, "SELECT sum(id) FROM t")).isEqualTo(145);
  }

  @Test
  void testMoveKeepsTheRows() throws Exception {
    run(original, "CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
    original.kill(WORKER);
    original.kill(COORDINATOR);

    try (TestCluster moved = new TestCluster(copy(COORDINATOR, WORKER), 1, 1, Relocation.MOVE)) {
      assertThat(run(moved, "SELECT sum(id) FROM t")).isEqualTo(45);
    }
  }

  @Test
  @Tag("slow")
  void testCloneOfRunningClusterCannotCallTheOriginalsWorker() throws Exception {
    run(original, "CREATE TABLE t AS SELECT generate_series(1, 9) AS id");

    try (TestCluster clone = new TestCluster(copy(COORDINATOR), 1, 0, Relocation.CLONE)) {
      assertCannotCallWorker(clone);
      // Even a clone that was told the address would not know the worker's incarnation.
      clone.catalog().members().relocate(WORKER, address());
      await(() -> worker(clone.gateway(1)).address().equals(address()));
      RpcClient client = clone.gateway(1).client();
      assertThatThrownBy(() -> client.call(WORKER, SegmentProtocol.PROBE, NOTHING, LIMIT))
          .hasMessageContaining("another copy");
    }
    assertThat(run(original, "SELECT sum(id) FROM t")).isEqualTo(45);
  }

  @Test
  @Tag("slow")
  void testCopyWithoutRecordedLocationCannotCallTheOriginalsWorker() throws IOException {
    Path directory = copy(COORDINATOR);
    Files.delete(directory.resolve(COORDINATOR).resolve(CoordinatorLocation.FILE));

    try (TestCluster copy = new TestCluster(directory, 1, 0)) {
      assertCannotCallWorker(copy);
    }
  }

  @Test
  void testCloneAndOriginalGoOnApart() throws Exception {
    run(original, "CREATE TABLE t AS SELECT generate_series(1, 9) AS id");
    Path directory = copy(COORDINATOR);
    // The clone's worker is copied later, and has a part that the clone's catalog never knew.
    run(original, "INSERT INTO t VALUES (100)");
    copy(WORKER);

    try (TestCluster clone = new TestCluster(directory, 1, 1, Relocation.CLONE)) {
      run(clone, "INSERT INTO t VALUES (1000)");
      run(original, "INSERT INTO t VALUES (10000)");
      Lineage cloned = clone.catalog().lineage().orElseThrow();
      clone.kill(WORKER);
      clone.kill(COORDINATOR);
      clone.start(COORDINATOR, WORKER);

      assertThat(clone.catalog().lineage().orElseThrow().conflictWith(cloned)).isEmpty();
      assertThat(cloned.isCloneOf(original.catalog().lineage().orElseThrow())).isTrue();
      assertThat(run(clone, "SELECT sum(id) FROM t")).isEqualTo(1045);
      assertThat(run(original, "SELECT sum(id) FROM t")).isEqualTo(10145);
    }
  }

  @Test
  @Tag("slow")
  void testOriginalsWorkerDoesNotJoinAClone() throws IOException {
    Path directory = copy(COORDINATOR, WORKER);

    try (TestCluster clone = new TestCluster(directory, 1, 0, Relocation.CLONE);
        Node worker = workerIn(directory, clone, Relocation.NONE)) {
      assertThatThrownBy(() -> Worker.start(worker)).hasMessageContaining("run a clone");
    }
  }

  @Test
  @Tag("slow")
  void testClonesWorkerDoesNotJoinTheOriginal() throws IOException {
    try (Node worker = workerIn(copy(WORKER), original, Relocation.CLONE)) {
      assertThatThrownBy(() -> Worker.start(worker)).hasMessageContaining("run no clone");
    }
  }

  @Test
  @Tag("slow")
  void testCopyOfRunningWorkerDoesNotReplaceIt() throws IOException {
    Member before = original.catalog().members().named(WORKER).orElseThrow();

    try (Node worker = workerIn(copy(WORKER), original, Relocation.NONE)) {
      assertThatThrownBy(() -> Worker.start(worker)).hasMessageContaining("still running");
    }

    assertThat(original.catalog().members().named(WORKER)).contains(before);
  }

  @Test
  @Tag("slow")
  void testFalseMoveOfAMajorityCannotCallTheOriginalsWorker() throws IOException {
    try (TestCluster three = new TestCluster(3, 1);
        Closer copies = Closer.create()) {
      Ensemble moved =
          three
              .ensemble()
              .with(1, HostAndPort.fromParts("127.0.0.1", FreePorts.take(Ensemble.PORTS)))
              .with(2, HostAndPort.fromParts("127.0.0.1", FreePorts.take(Ensemble.PORTS)));
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int number : List.of(1, 2)) {
        String name = Coordinator.name(number);
        three.kill(name);
        Directories.copy(three.directory(name), Files.createDirectories(scratch.resolve(name)));
        calls.add(
            startMoved(scratch, number, moved, copies)
                .thenApply(
                    copy -> copy.client().call(WORKER, SegmentProtocol.PROBE, NOTHING, LIMIT)));
      }

      for (CompletableFuture<?> call : calls) {
        assertThatThrownBy(() -> call.get(3, TimeUnit.MINUTES))
            .hasMessageContaining("one at a time");
      }
    }
  }

  @Test
  @Tag("slow")
  void testCloneThatCrashedBeforeItRecordedItsLocationIsNotClonedAgain() throws IOException {
    try (TestCluster clone = new TestCluster(copy(COORDINATOR), 1, 0, Relocation.CLONE)) {
      Lineage cloned = clone.catalog().lineage().orElseThrow();
      clone.kill(COORDINATOR);
      Files.copy(
          original.directory(COORDINATOR).resolve(CoordinatorLocation.FILE),
          clone.directory(COORDINATOR).resolve(CoordinatorLocation.FILE),
          StandardCopyOption.REPLACE_EXISTING);

      clone.start(COORDINATOR);

      assertThat(clone.node(COORDINATOR).catalog().lineage().orElseThrow().conflictWith(cloned))
          .isEmpty();
    }
  }

  @Test
  @Tag("slow")
  void testCoordinatorsMoveOneAtATime() throws Exception {
    try (TestCluster three = new TestCluster(3, 0)) {
      List<Integer> numbers = List.of(1, 2, 3);
      numbers.forEach(number -> three.kill(Coordinator.name(number)));
      Ensemble moved = three.ensemble();
      for (int mover : numbers) {
        moved =
            moved.with(mover, HostAndPort.fromParts("127.0.0.1", FreePorts.take(Ensemble.PORTS)));
        try (Closer nodes = Closer.create()) {
          List<CompletableFuture<Node>> starts = new ArrayList<>();
          for (int number : numbers) {
            starts.add(startMoved(three.directory(""), number, moved, nodes));
          }
          for (CompletableFuture<Node> start : starts) {
            assertThat(start.get(3, TimeUnit.MINUTES).catalog().lineage()).isPresent();
          }
        }
      }
    }
  }

  @Test
  @Tag("slow")
  void testCopyOfAnExternalZooKeeperIsRefused() throws IOException {
    try (Closer closer = Closer.create()) {
      Ensemble copy = startCopiedZooKeeper(closer);

      assertThatThrownBy(() -> startBeside(copy, 2, closer))
          .hasMessageContainingAll(WORKER, "is a copy");
      startBeside(original.ensemble(), 3, closer);
    }
  }

  @Test
  @Tag("slow")
  void testLoneGatewayRefusesACopyOfAnExternalZooKeeper() throws IOException {
    try (Closer closer = Closer.create()) {
      Ensemble copy = startCopiedZooKeeper(closer);
      Node gateway = nodeIn(scratch, "gateway-9", FreePorts.take(1), copy, Relocation.NONE);
      closer.register(gateway::close);

      assertThatThrownBy(
              () ->
                  Gateway.start(gateway, FreePorts.onLoopback(FreePorts.take(1)), Optional.empty()))
          .hasMessageContainingAll(WORKER, "is a copy");
    }
  }

  @Test
  @Tag("slow")
  void testTwoCoordinatorsMoveWhenTheThirdGetsAnotherPort() throws Exception {
    try (TestCluster three = new TestCluster(3, 0);
        Closer nodes = Closer.create()) {
      Lineage before = three.catalog().lineage().orElseThrow();
      Ensemble moved = three.ensemble();
      for (int number : List.of(1, 2, 3)) {
        three.kill(Coordinator.name(number));
        moved =
            moved.with(number, HostAndPort.fromParts("127.0.0.1", FreePorts.take(Ensemble.PORTS)));
      }
      List<CompletableFuture<Node>> starts = new ArrayList<>();
      for (int number : List.of(1, 2)) {
        String name = Coordinator.name(number);
        Directories.copy(three.directory(name), Files.createDirectories(scratch.resolve(name)));
        starts.add(startMoved(scratch, number, moved, nodes));
      }
      starts.add(startMoved(three.directory(""), 3, moved, nodes));

      for (CompletableFuture<Node> start : starts) {
        assertThat(start.get().catalog().lineage().orElseThrow().conflictWith(before)).isEmpty();
      }
    }
  }

  private static CompletableFuture<Node> startMoved(
      Path directory, int number, Ensemble moved, Closer nodes) {
    Node node =
        nodeIn(
            directory,
            Coordinator.name(number),
            moved.address(number).getPort(),
            moved,
            Relocation.MOVE);
    nodes.register(node::close);
    Coordinator.Options options =
        new Coordinator.Options(
            number, Optional.of(moved), LIMIT, Optional.empty(), false, Optional.empty());
    return CompletableFuture.runAsync(
            () -> Coordinator.start(node, options, () -> {}), Thread.ofPlatform().daemon()::start)
        .thenApply(_ -> node);
  }

  private static void assertCannotCallWorker(TestCluster copy) {
    for (Node caller : List.of(copy.node(COORDINATOR), copy.gateway(1))) {
      assertThat(worker(caller).address()).isEmpty();
      assertThatThrownBy(() -> caller.client().call(WORKER, SegmentProtocol.PROBE, NOTHING, LIMIT))
          .isInstanceOf(RpcException.class);
    }
  }

  private static Node workerIn(Path directory, TestCluster cluster, Relocation relocation) {
    return nodeIn(directory, WORKER, FreePorts.take(1), cluster.ensemble(), relocation);
  }

  private static Node nodeIn(
      Path directory, String name, int port, Ensemble ensemble, Relocation relocation) {
    return new Node(
        new NodeOptions(
            name,
            directory.resolve(name),
            FreePorts.onLoopback(port),
            HostAndPort.fromParts("127.0.0.1", port),
            "localhost",
            ensemble.servers(),
            Optional.empty(),
            relocation));
  }

  /** Copies the nodes, running or not. Returns the directory of the new cluster. */
  private Path copy(String... nodes) throws IOException {
    Path cluster = scratch.resolve("copy");
    for (String node : nodes) {
      while (!tryToCopy(original.directory(node), cluster.resolve(node))) {
        MoreFiles.deleteRecursively(cluster.resolve(node), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    return cluster;
  }

  /** A running node may rename a file between the listing and the copy. */
  private static boolean tryToCopy(Path from, Path to) throws IOException {
    try {
      Directories.copy(from, Files.createDirectories(to));
      return true;
    } catch (NoSuchFileException | UncheckedIOException _) {
      return false;
    }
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

  /** Starts a ZooKeeper server as an operator would, on a copy of the original's data. */
  private Ensemble startCopiedZooKeeper(Closer closer) throws IOException {
    int port = FreePorts.take(Ensemble.PORTS);
    Ensemble own = original.ensemble().with(1, HostAndPort.fromParts("127.0.0.1", port));
    Path data = copy(COORDINATOR).resolve(COORDINATOR).resolve("zookeeper");
    EmbeddedZooKeeper server =
        new EmbeddedZooKeeper(
            new ZooKeeperDirectory(data),
            own,
            1,
            FreePorts.onLoopback(port),
            Optional.empty(),
            () -> {});
    closer.register(server::close);
    return own;
  }

  private void startBeside(Ensemble zooKeeper, int number, Closer closer) {
    Node node =
        nodeIn(scratch, Coordinator.name(number), FreePorts.take(1), zooKeeper, Relocation.NONE);
    closer.register(node::close);
    Coordinator.start(
        node,
        new Coordinator.Options(
            number, Optional.empty(), LIMIT, Optional.empty(), false, Optional.empty()),
        () -> {});
  }
}
