package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.assertj.core.util.introspection.FieldSupport;
import org.geoquilt.node.FreePorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ZooKeeper server that cannot keep its copy must say so, whichever of its threads finds out. */
@Tag("slow")
class EmbeddedZooKeeperTest {
  private static final int FIRST_RECORDS_BODY = 28;

  private final Ensemble ensemble =
      new Ensemble(
          IntStream.range(0, 3)
              .mapToObj(_ -> HostAndPort.fromParts("127.0.0.1", FreePorts.take(Ensemble.PORTS)))
              .toList());
  private final Map<Integer, EmbeddedZooKeeper> servers = new ConcurrentHashMap<>();
  private final Set<Integer> failed = ConcurrentHashMap.newKeySet();
  @TempDir Path directory;

  @AfterEach
  void close() {
    servers.values().forEach(EmbeddedZooKeeper::close);
  }

  private ZooKeeperDirectory disk(int number) {
    return new ZooKeeperDirectory(directory.resolve(number + "/zookeeper"));
  }

  private void start(int... numbers) {
    for (int number : numbers) {
      int port = ensemble.address(number).getPort();
      servers.put(
          number,
          new EmbeddedZooKeeper(
              disk(number),
              ensemble,
              number,
              FreePorts.onLoopback(port),
              Optional.empty(),
              () -> failed.add(number)));
    }
  }

  private void stop(int... numbers) {
    IntStream.of(numbers).forEach(number -> servers.remove(number).close());
  }

  private void commitThrough(int number) {
    try (ZooKeeperStore store =
        new ZooKeeperStore(
            ensemble.server(number), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty())) {
      await(store::canCommit);
    }
  }

  /** Puts a directory where the server would create this file. */
  private void block(int number, String file) throws IOException {
    Files.createDirectories(disk(number).directory().resolve("version-2").resolve(file + "/x"));
  }

  private void blockNextLog(int number, LogPosition last) throws IOException {
    block(number, "log." + Long.toHexString(last.transaction() + 1));
    block(number, "log." + Long.toHexString(((last.epoch() + 1) << 32) + 1));
  }

  private void assertOnlyTheFirstFails() {
    commitThrough(2);
    await(() -> !failed.isEmpty());
    commitThrough(3);
    assertThat(failed).containsExactly(1);
  }

  @Test
  void whenItCannotLogAProposal() throws IOException {
    start(1, 2, 3);
    await(() -> disk(1).position().epoch() > 0);
    blockNextLog(1, new LogPosition(disk(1).position().epoch() - 1, 0));

    assertOnlyTheFirstFails();
  }

  @Test
  void whenItCannotLogWhatItMissed() throws IOException {
    start(1, 2, 3);
    commitThrough(1);
    stop(1);
    commitThrough(2);
    stop(2, 3);
    LogPosition last = disk(1).position();
    start(1);
    blockNextLog(1, last);
    start(2, 3);

    assertOnlyTheFirstFails();
  }

  @Test
  void whenItCannotSaveTheSnapshotThatItIsSent() throws IOException {
    start(2, 3);
    for (int commit = 0; commit < 3; commit++) {
      commitThrough(2);
    }
    stop(2, 3);
    LogPosition last = disk(2).position();
    start(1);
    block(1, "snapshot." + Long.toHexString(last.transaction()));
    block(1, "snapshot." + Long.toHexString((last.epoch() + 1) << 32));
    start(2, 3);

    assertOnlyTheFirstFails();
  }

  @Test
  void whenItCannotRecordAnEpoch() throws IOException {
    start(1);
    block(1, "acceptedEpoch.tmp");
    start(2, 3);

    assertOnlyTheFirstFails();
  }

  /** It reads its log again whenever it has lost its quorum. */
  @Test
  void whenItsLogHasRottedUnderIt() throws IOException {
    start(1, 2, 3);
    commitThrough(1);
    await(() -> servers.get(1).hasSynced(disk(2).position().transaction()));
    for (Path file : MoreFiles.listFiles(disk(1).directory().resolve("version-2"))) {
      if (file.getFileName().toString().startsWith("log.")) {
        try (FileChannel log = FileChannel.open(file, StandardOpenOption.WRITE)) {
          log.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), FIRST_RECORDS_BODY);
        }
      }
    }
    stop(2, 3);

    await(() -> failed.contains(1));
  }

  /** A log is appended to and synced under its own lock, so holding that stalls it. */
  private static void stallLog(EmbeddedZooKeeper server, CountDownLatch stalled) {
    Object log = FieldSupport.EXTRACTION.fieldValue("peer.logFactory.txnLog", Object.class, server);
    Thread.startVirtualThread(
        () -> {
          synchronized (log) {
            stalled.countDown();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2300));
          }
        });
  }

  @Test
  void testSlowSyncCostsNoElection() throws InterruptedException {
    start(1, 2, 3);
    IntStream.of(1, 2, 3).forEach(this::commitThrough);
    long epoch = disk(1).position().epoch();
    try (ZooKeeperStore store =
        new ZooKeeperStore(ensemble.servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty())) {
      await(store::canCommit);
      CountDownLatch stalled = new CountDownLatch(servers.size());
      servers.values().forEach(server -> stallLog(server, stalled));
      stalled.await();

      assertThat(store.canCommit()).as("the commit is confirmed at the first try").isTrue();
    }
    assertThat(disk(1).position().epoch()).isEqualTo(epoch);
  }

  /** A leader pings and proposes under its own lock, and no pause reaches ZooKeeper's timeout. */
  @Test
  void testLeaderThatKeepsStoppingIsLeft() {
    start(1, 2, 3);
    IntStream.of(1, 2, 3).forEach(this::commitThrough);
    EmbeddedZooKeeper leader =
        servers.values().stream().filter(each -> each.leadership().isPresent()).findAny().get();
    Leadership term = leader.leadership().orElseThrow();

    for (int pause = 0; leader.leadership().equals(Optional.of(term)); pause++) {
      assertThat(pause).as("pauses before the term has ended").isLessThan(40);
      synchronized (term) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(450));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }

    IntStream.of(1, 2, 3).forEach(this::commitThrough);
  }

  /** ZooKeeper's own election would choose the server with the highest number again and again. */
  @Test
  void testDeposedLeaderLetsAnotherWin() throws IOException {
    start(1, 2, 3);
    int deposed = 0;
    int leader = awaitLeader();
    for (int election = 0; deposed != 3 || leader == 3; election++) {
      assertThat(election).as("elections before the third has given way").isLessThan(20);
      deposed = leader;
      depose(servers.get(deposed));
      leader = awaitLeader();
    }
  }

  /** Followers may be back before their leader has missed them, and are then cut off again. */
  private static void depose(EmbeddedZooKeeper server) throws IOException {
    Optional<Leadership> term = server.leadership();
    while (term.isPresent() && server.leadership().equals(term)) {
      for (LearnerHandler follower : term.get().getLearners()) {
        follower.getSocket().close();
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
  }

  private int awaitLeader() {
    IntStream.of(1, 2, 3).forEach(this::commitThrough);
    return IntStream.of(1, 2, 3)
        .filter(number -> servers.get(number).leadership().isPresent())
        .findAny()
        .orElseGet(this::awaitLeader);
  }

  @Test
  void testPromptClientFindsAnotherServerAfterEachLoss() {
    start(1, 2, 3);
    try (ZooKeeperStore store =
        new ZooKeeperStore(ensemble.servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty())) {
      store.reconnectPromptly();
      for (int number = 1; number <= 3; number++) {
        await(store::canCommit);
        stop(number);
        await(store::canCommit);
        start(number);
        commitThrough(number);
      }
    }
  }

  @Test
  void butNotWhenItLosesItsLeader() {
    start(1, 2, 3);
    for (int number = 1; number <= 3; number++) {
      commitThrough(number);
      stop(number);
      commitThrough(number % 3 + 1);
      start(number);
    }
    assertThat(failed).isEmpty();
  }

  @Test
  void itDoesNotStartWithoutItsPort() throws IOException {
    try (ServerSocket taken = new ServerSocket()) {
      taken.bind(FreePorts.onLoopback(ensemble.address(1).getPort() + 1));
      assertThatThrownBy(() -> start(1)).hasMessageContaining("cannot start");
    }
  }
}
