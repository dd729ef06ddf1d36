package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.StatPersisted;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.geoquilt.metadata.zookeeper.MetadataStore.Outcome;
import org.geoquilt.node.FreePorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes three real servers, under concurrent writes, past the end of each of ZooKeeper's ints. */
@Tag("slow")
class AgedCatalogTest {
  private static final String DIRECTORY = "/aged";
  private static final byte[] EMPTY = {};
  private static final int WRITERS = 4;
  private static final List<Integer> NUMBERS = List.of(1, 2, 3);

  private final Ensemble ensemble =
      new Ensemble(
          NUMBERS.stream()
              .map(_ -> HostAndPort.fromParts("127.0.0.1", FreePorts.take(Ensemble.PORTS)))
              .toList());
  private final List<EmbeddedZooKeeper> servers = new ArrayList<>();
  private final Set<Integer> failed = ConcurrentHashMap.newKeySet();
  private ZooKeeperStore store;
  @TempDir Path directory;

  @BeforeEach
  void create() {
    start();
    store.apply(List.of(new StoreOperation.Create(DIRECTORY, EMPTY, false)));
  }

  @AfterEach
  void stop() {
    store.close();
    await(() -> NUMBERS.stream().map(each -> disk(each).position()).distinct().count() == 1);
    servers.forEach(EmbeddedZooKeeper::close);
    servers.clear();
    assertThat(failed).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE - 50, -50})
  void testCountOfCreatesWrapsAround(int count) throws IOException {
    age(stat -> stat.setCversion(count));

    List<String> created = createConcurrently(25);

    stop();
    for (int number : NUMBERS) {
      assertThat(restoredStat(number).getCversion()).isEqualTo(count + created.size());
    }
    assertEveryCopyHas(created);
    start();
    // The replay of the next start begins after the wrap, and compares the digests.
    age(_ -> {});
    store.apply(List.of(new StoreOperation.Create(DIRECTORY + "/later", EMPTY, false)));
    stop();
    assertEveryCopyHas(created);
    start();
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE - 2, -4})
  void testStaleWriterIsRefusedAtEveryRevision(int revision) throws IOException {
    age(stat -> stat.setVersion(revision));

    for (byte value = 0; value < 8; value++) {
      int read = store.read(DIRECTORY).orElseThrow().revision();
      assertThat(replace(value, read)).isEqualTo(Outcome.APPLIED);
      assertThat(replace((byte) -1, read)).as("at revision %d", read).isEqualTo(Outcome.REFUSED);
      assertThat(store.read(DIRECTORY).orElseThrow().data()).containsExactly(value);
    }

    stop();
    assertEveryCopyHas(List.of());
    start();
  }

  @Test
  void testLastTransactionOfAnEpochCausesAnElectionAndLosesNothing() {
    stop();
    // ZooKeeper's own switch: the next leader begins its epoch at this transaction.
    String first = "zookeeper.testingonly.initialZxid";
    System.setProperty(first, Long.toString((1L << 32) - 200));
    try {
      start();
    } finally {
      System.clearProperty(first);
    }
    long epoch = disk(1).position().epoch();
    // The log has a gap where the count jumped, so every server must take a snapshot after it.
    for (int write = 0; write < 80; write++) {
      store.apply(List.of(new StoreOperation.Replace(DIRECTORY, new byte[1 << 20], write)));
    }

    List<String> created = createConcurrently(100);

    stop();
    assertThat(disk(1).position().epoch()).isGreaterThan(epoch);
    assertThat(created).hasSizeGreaterThan(WRITERS * 90);
    assertEveryCopyHas(created);
    start();
  }

  private Outcome replace(byte value, int revision) {
    return store.apply(
        List.of(new StoreOperation.Replace(DIRECTORY, new byte[] {value}, revision)));
  }

  /** Each writer creates so many pairs of entries. Returns the names that were acknowledged. */
  private List<String> createConcurrently(int pairs) {
    List<String> created = new CopyOnWriteArrayList<>();
    IntStream.range(0, WRITERS)
        .mapToObj(
            writer ->
                CompletableFuture.runAsync(
                    () -> IntStream.range(0, pairs).forEach(pair -> create(writer, pair, created)),
                    Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
    return created;
  }

  private void create(int writer, int pair, List<String> created) {
    List<String> names = List.of(writer + "a" + pair, writer + "b" + pair);
    List<StoreOperation> creates =
        names.stream()
            .<StoreOperation>map(
                name -> new StoreOperation.Create(DIRECTORY + "/" + name, EMPTY, false))
            .toList();
    if (store.apply(creates) == Outcome.APPLIED) {
      created.addAll(names);
    }
  }

  private void assertEveryCopyHas(List<String> names) {
    for (int number : NUMBERS) {
      Optional<StoreImage> copy = disk(number).examine();
      assertThat(copy).as("copy %d is whole", number).isPresent();
      assertThat(copy.get().list(DIRECTORY)).containsAll(names);
    }
  }

  /** Restarts the servers from a new snapshot, in which the directory's counters are changed. */
  private void age(Consumer<StatPersisted> change) throws IOException {
    stop();
    for (int number : NUMBERS) {
      FileTxnSnapLog files = files(number);
      DataTree tree = LogReplay.tree(files);
      change.accept(tree.getNode(DIRECTORY).stat);
      files.save(tree, new ConcurrentHashMap<>(), true);
      files.close();
    }
    start();
  }

  private StatPersisted restoredStat(int number) throws IOException {
    FileTxnSnapLog files = files(number);
    try {
      return LogReplay.tree(files).getNode(DIRECTORY).stat;
    } finally {
      files.close();
    }
  }

  private FileTxnSnapLog files(int number) throws IOException {
    return new FileTxnSnapLog(disk(number).directory().toFile(), disk(number).directory().toFile());
  }

  private ZooKeeperDirectory disk(int number) {
    return new ZooKeeperDirectory(directory.resolve(number + "/zookeeper"));
  }

  private void start() {
    for (int number : NUMBERS) {
      servers.add(
          new EmbeddedZooKeeper(
              disk(number),
              ensemble,
              number,
              FreePorts.onLoopback(ensemble.address(number).getPort()),
              Optional.empty(),
              () -> failed.add(number)));
    }
    await(() -> servers.stream().allMatch(EmbeddedZooKeeper::isInQuorum));
    store = new ZooKeeperStore(ensemble.servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty());
    await(store::canCommit);
  }
}
