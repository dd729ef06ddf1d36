package org.geoquilt.node;

import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;

/** What a test does to the coordinators of a cluster, by their numbers, and to their copies. */
record CatalogCopies(TestCluster cluster) {
  void kill(int... numbers) {
    IntStream.of(numbers).mapToObj(Coordinator::name).forEach(cluster::kill);
  }

  void start(int... numbers) {
    cluster.start(IntStream.of(numbers).mapToObj(Coordinator::name).toArray(String[]::new));
  }

  CompletableFuture<Void> begin(int number) {
    return cluster.begin(Coordinator.name(number), false);
  }

  CompletableFuture<Void> beginForced(int number) {
    return cluster.begin(Coordinator.name(number), true);
  }

  void force(int... numbers) {
    awaitAll(IntStream.of(numbers).mapToObj(this::beginForced).toList());
  }

  static void awaitAll(List<CompletableFuture<Void>> starts) {
    await(() -> starts.stream().allMatch(CompletableFuture::isDone));
    starts.forEach(CompletableFuture::join);
  }

  void awaitStatus(int number, Predicate<String> wanted) {
    await(
        () ->
            NodeStatus.read(directory(number), ProcessHandle.current().pid())
                .map(NodeStatus::text)
                .filter(wanted)
                .isPresent());
  }

  Path directory(int number) {
    return cluster.directory(Coordinator.name(number));
  }

  ZooKeeperDirectory disk(int number) {
    return new ZooKeeperDirectory(directory(number).resolve("zookeeper"));
  }

  void wipe(int... numbers) {
    IntStream.of(numbers).mapToObj(Coordinator::name).forEach(cluster::wipe);
  }

  /** Copies the directories of stopped coordinators, under a name. */
  void keep(String name, int... numbers) throws IOException {
    for (int number : numbers) {
      Directories.copy(directory(number), cluster.directory(name + number));
    }
  }

  void restore(String name, int... numbers) throws IOException {
    wipe(numbers);
    for (int number : numbers) {
      Files.move(cluster.directory(name + number), directory(number));
    }
  }

  /** A server that votes at once, and asks nobody. */
  EmbeddedZooKeeper withoutRule(int number) {
    return new EmbeddedZooKeeper(
        disk(number),
        cluster.ensemble(),
        number,
        FreePorts.onLoopback(cluster.ensemble().address(number).getPort()),
        Optional.empty(),
        () -> {});
  }

  ZooKeeperStore connect(int number) {
    return new ZooKeeperStore(
        cluster.ensemble().server(number), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty());
  }

  /** Commits an empty table for each name, through one server. */
  void commit(int number, String... tables) {
    ZooKeeperStore store = connect(number);
    try (Catalog catalog = new Catalog(store)) {
      await(store::canCommit);
      for (String name : tables) {
        try (Lease lease = catalog.openLoad(null)) {
          Table table = new Table(lease.id(), name, List.of(), List.of());
          catalog.commit(
              lease, LoadRequest.UNLABELLED, base -> new CatalogChange(base.withTable(table)));
        }
      }
    }
  }

  /** As one server has them. */
  List<String> tables(int number) {
    ZooKeeperStore store = connect(number);
    try (Catalog catalog = new Catalog(store)) {
      await(store::canCommit);
      try (SnapshotPin pin = catalog.pin()) {
        return pin.snapshot().tables().stream().map(Table::name).toList();
      }
    }
  }
}
