package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.Directories.copy;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real ZooKeeper servers that return with old, empty and damaged directories. */
@Tag("slow")
class QuorumRejoinTest {
  private static final String ONE = "coordinator-1";
  private static final String TWO = "coordinator-2";
  private static final String THREE = "coordinator-3";

  private final TestCluster cluster = new TestCluster(3, 0);

  @AfterEach
  void close() {
    cluster.close();
  }

  private void commitTable() {
    Catalog catalog = cluster.node(ONE).catalog();
    try (Lease lease = catalog.openLoad(null)) {
      Table table = new Table(lease.id(), "acknowledged", List.of(), List.of());
      catalog.commit(
          lease, LoadRequest.UNLABELLED, base -> new CatalogChange(base.withTable(table)));
    }
  }

  private boolean hasTable(int server) {
    String address = cluster.ensemble().server(server);
    try (Catalog catalog =
            new Catalog(
                new ZooKeeperStore(address, ZooKeeperStore.USUAL_TIMEOUT, Optional.empty()));
        SnapshotPin pin = catalog.pin()) {
      return pin.snapshot().table("acknowledged").isPresent();
    }
  }

  /** Stops all three so that only the first has the commit: the third lagged, the second forgot. */
  private void leaveCommitOnlyOnTheFirst() throws IOException {
    cluster.kill(TWO);
    copy(cluster.directory(TWO), cluster.directory("old"));
    cluster.start(TWO);
    cluster.kill(THREE);
    commitTable();
    cluster.kill(ONE);
    cluster.kill(TWO);
    cluster.wipe(TWO);
    Files.move(cluster.directory("old"), cluster.directory(TWO));
  }

  private EmbeddedZooKeeper withoutRule(int number) {
    return new EmbeddedZooKeeper(
        new ZooKeeperDirectory(cluster.directory(Coordinator.name(number)).resolve("zookeeper")),
        cluster.ensemble(),
        number,
        FreePorts.onLoopback(cluster.ensemble().address(number).getPort()),
        Optional.empty(),
        () -> {});
  }

  private void awaitStatus(String node, String start) {
    await(
        () ->
            NodeStatus.read(cluster.directory(node), ProcessHandle.current().pid())
                .filter(status -> status.text().startsWith(start))
                .isPresent());
  }

  @Test
  void withoutTheRuleAnOldDiskLosesACommit() throws IOException {
    leaveCommitOnlyOnTheFirst();

    try (EmbeddedZooKeeper _ = withoutRule(2);
        EmbeddedZooKeeper _ = withoutRule(3)) {
      assertThat(hasTable(2)).isFalse();
    }
  }

  @Test
  void rejoiningWaitsForTheServerThatHasIt() throws IOException {
    leaveCommitOnlyOnTheFirst();

    List<CompletableFuture<Void>> starts =
        List.of(cluster.begin(TWO, false), cluster.begin(THREE, false));
    awaitStatus(TWO, "waiting for coordinator-1,");
    awaitStatus(THREE, "waiting for coordinator-1,");
    cluster.start(ONE);
    starts.forEach(CompletableFuture::join);

    assertThat(List.of(1, 2, 3)).allMatch(this::hasTable);
  }

  @Test
  void aDamagedDiskIsReplacedFromTheOthers() throws IOException {
    commitTable();
    cluster.kill(TWO);
    try (Stream<Path> files = Files.list(cluster.directory(TWO).resolve("zookeeper/version-2"))) {
      for (Path file : files.toList()) {
        Files.writeString(file, "not what was written");
      }
    }

    cluster.start(TWO);

    assertThat(hasTable(2)).isTrue();
  }

  @Test
  void aDamagedEpochIsReplacedFromTheOthersThoughItIsStillANumber() throws IOException {
    commitTable();
    for (String damage : List.of("currentEpoch=0", "currentEpoch=99", "acceptedEpoch=99")) {
      cluster.kill(TWO);
      String[] fileAndEpoch = damage.split("=", 2);
      Path data = cluster.directory(TWO).resolve("zookeeper/version-2");
      Files.writeString(data.resolve(fileAndEpoch[0]), fileAndEpoch[1]);
      cluster.start(TWO);
      assertThat(hasTable(2)).isTrue();
    }
    assertThat(cluster.directory(TWO).resolve("zookeeper").toFile().list())
        .containsExactlyInAnyOrder("myid", "version-2", "damaged-1", "damaged-2", "damaged-3");
  }

  @Test
  void aYoungCatalogOutlivesAPowerLossThatTearsEverySnapshot() throws IOException {
    commitTable();
    List.of(ONE, TWO, THREE).forEach(cluster::kill);
    for (String name : List.of(ONE, TWO, THREE)) {
      assertThat(new ZooKeeperDirectory(cluster.directory(name).resolve("zookeeper")).isInDoubt())
          .isFalse();
      tearSnapshots(name, "snapshot.*");
    }
    cluster.start(ONE, TWO, THREE);
    assertThat(List.of(1, 2, 3)).allMatch(this::hasTable);
  }

  @Test
  void aCopyThatFallsBackPastTheSnapshotThatItWasSentIsReplaced() throws IOException {
    commitTable();
    cluster.kill(TWO);
    cluster.wipe(TWO);
    cluster.start(TWO);
    cluster.node(TWO).catalog().newId();
    cluster.kill(TWO);
    tearSnapshots(TWO, "snapshot\\.[^0].*");
    cluster.start(TWO);
    assertThat(hasTable(2)).isTrue();
  }

  @Test
  void aCopyWithAGapDoesNotVoteWhenAllStartTogether() throws IOException {
    commitTable();
    cluster.kill(THREE);
    cluster.wipe(THREE);
    cluster.start(THREE);
    cluster.node(THREE).catalog().newId();
    List.of(ONE, TWO, THREE).forEach(cluster::kill);
    tearSnapshots(THREE, "snapshot\\.[^0].*");
    cluster.start(ONE, TWO, THREE);
    assertThat(List.of(1, 2, 3)).allMatch(this::hasTable);
  }

  @Test
  void aCopyThatLacksTheEndOfAnEpochDoesNotVoteWhenAllStartTogether() throws IOException {
    loseTheTableInTheMiddleOfTheLog(false);
  }

  @Test
  void aCopyThatLacksAWholeLogDoesNotVoteWhenAllStartTogether() throws IOException {
    loseTheTableInTheMiddleOfTheLog(true);
  }

  /** The third's log then ends as the others' do, and no snapshot shows that it has a gap. */
  private void loseTheTableInTheMiddleOfTheLog(boolean wholeFile) throws IOException {
    restartAll();
    List<Path> snapshots = files(THREE, "snapshot.");
    Path log = files(THREE, "log.").getLast();
    byte[] beforeTheTable = Files.readAllBytes(log);
    commitTable();
    assertThat(hasTable(3)).isTrue();
    restartAll();
    List.of(ONE, TWO, THREE).forEach(cluster::kill);
    for (Path snapshot : files(THREE, "snapshot.")) {
      if (!snapshots.contains(snapshot)) {
        Files.delete(snapshot);
      }
    }
    if (wholeFile) {
      Files.delete(log);
    } else {
      Files.write(log, beforeTheTable);
    }

    cluster.start(ONE, TWO, THREE);
    assertThat(List.of(1, 2, 3)).allMatch(this::hasTable);
  }

  private void restartAll() {
    List.of(ONE, TWO, THREE).forEach(cluster::kill);
    cluster.start(ONE, TWO, THREE);
  }

  private List<Path> files(String node, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(cluster.directory(node).resolve("zookeeper/version-2"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  private void tearSnapshots(String node, String pattern) throws IOException {
    for (Path file : files(node, "snapshot.")) {
      if (file.getFileName().toString().matches(pattern)) {
        Files.write(file, new byte[0]);
      }
    }
  }

  @Test
  void aWorkerWhoseLineageIsGoneStillJoins() throws IOException {
    cluster.start("worker-1");
    cluster.kill("worker-1");
    loseLineage();
    cluster.start("worker-1");
    assertThat(cluster.catalog().members().named("worker-1")).isPresent();
  }

  private void loseLineage() throws IOException {
    Directories.loseLineage(cluster.directory("worker-1"));
  }

  private void damageAllButTheRows() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(cluster.directory("worker-1"), Files::isRegularFile)) {
      for (Path file : files) {
        Files.writeString(file, "damaged");
      }
    }
  }

  private void loadARow() throws SQLException {
    cluster.start("worker-1");
    await(() -> !cluster.catalog().refreshLayout().workers().isEmpty());
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE precious (n int)");
      statement.execute("INSERT INTO precious VALUES (1)");
    }
  }

  @Test
  void aWorkerWithRowsButNoLineageJoinsItsOwnClusterAndNoNewOne() throws Exception {
    loadARow();
    cluster.kill("worker-1");
    loseLineage();
    cluster.start("worker-1");
    List.of("worker-1", ONE, TWO, THREE).forEach(cluster::kill);
    loseLineage();
    List.of(ONE, TWO, THREE).forEach(cluster::wipe);
    cluster.start(ONE, TWO, THREE);
    IntStream.range(0, 100).forEach(_ -> cluster.node(ONE).catalog().newId());

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.start("worker-1")).hasMessageContaining("never joined");
      cluster.kill("worker-1");
    }
  }

  @Test
  void aWorkerWithoutLineageRefusesACatalogThatIsOlderThanItsRows() throws Exception {
    cluster.start("worker-1");
    cluster.kill(TWO);
    copy(cluster.directory(TWO), cluster.directory("old"));
    cluster.start(TWO);
    cluster.kill("worker-1");
    IntStream.range(0, 100).forEach(_ -> cluster.node(ONE).catalog().newId());
    loadARow();
    List.of("worker-1", ONE, TWO, THREE).forEach(cluster::kill);
    loseLineage();
    List.of(ONE, TWO, THREE).forEach(cluster::wipe);
    Files.move(cluster.directory("old"), cluster.directory(TWO));
    cluster.start(ONE, TWO, THREE);

    assertThatThrownBy(() -> cluster.start("worker-1")).hasMessageContaining("went back");
  }

  @Test
  void aDamagedWorkerRefusesAnotherClusterThatListsItsName() throws Exception {
    loadARow();
    List.of("worker-1", ONE, TWO, THREE).forEach(cluster::kill);
    damageAllButTheRows();
    Files.move(cluster.directory("worker-1"), cluster.directory("old"));
    List.of(ONE, TWO, THREE).forEach(cluster::wipe);
    cluster.start(ONE, TWO, THREE, "worker-1");
    IntStream.range(0, 100).forEach(_ -> cluster.node(ONE).catalog().newId());
    cluster.kill("worker-1");
    cluster.wipe("worker-1");
    Files.move(cluster.directory("old"), cluster.directory("worker-1"));

    assertThatThrownBy(() -> cluster.start("worker-1")).hasMessageContaining("another cluster");
  }

  @Test
  void aWorkerRefusesACatalogThatWentBackAndHasOvertakenItSince() throws Exception {
    cluster.start("worker-1");
    cluster.kill(TWO);
    copy(cluster.directory(TWO), cluster.directory("old"));
    cluster.start(TWO);
    cluster.kill("worker-1");
    loadARow();
    cluster.kill("worker-1");
    cluster.start("worker-1");
    List.of("worker-1", ONE, TWO, THREE).forEach(cluster::kill);
    List.of(ONE, TWO, THREE).forEach(cluster::wipe);
    Files.move(cluster.directory("old"), cluster.directory(TWO));
    cluster.start(ONE, TWO, THREE);
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (int table = 0; table < 30; table++) {
        statement.execute("CREATE TABLE later_" + table + " (n int)");
      }
    }

    assertThatThrownBy(() -> cluster.start("worker-1")).hasMessageContaining("went back");
  }

  @Test
  void aWorkerRefusesACatalogThatWentBackUntilAnOperatorAcceptsThat() throws IOException {
    cluster.kill(TWO);
    cluster.kill(THREE);
    copy(cluster.directory(TWO), cluster.directory("old"));
    CompletableFuture<Void> worker = cluster.begin("worker-1", false);
    cluster.start(TWO, THREE);
    commitTable();
    worker.join();
    cluster.kill("worker-1");
    cluster.start("worker-1");
    long lastId = cluster.node(ONE).catalog().newId();
    List.of("worker-1", ONE, TWO, THREE).forEach(cluster::kill);
    List.of(ONE, TWO, THREE).forEach(cluster::wipe);
    Files.move(cluster.directory("old"), cluster.directory(TWO));

    cluster.start(ONE, TWO, THREE);
    assertThatThrownBy(() -> cluster.start("worker-1")).hasMessageContaining("went back");
    List.of("worker-1", ONE, TWO, THREE).forEach(cluster::kill);

    CompletableFuture.allOf(cluster.begin(TWO, true), cluster.begin(THREE, true)).join();
    cluster.start("worker-1");
    assertThat(cluster.node(TWO).catalog().newId()).isGreaterThan(lastId);
  }
}
