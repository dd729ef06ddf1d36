package org.geoquilt.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.KnownBug;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The coordinators' logs as a power loss leaves them. */
@Tag("slow")
class PowerLossTest {
  private static final String IN_FLIGHT = "#".repeat(20_000);

  /** Commits a table and then a long record, and stops the coordinators. */
  private static void stopAfterALongRecord(CatalogCopies copies, int... numbers) {
    copies.commit(1, "saved");
    try (ZooKeeperStore store = copies.connect(1)) {
      store.apply(
          List.of(new StoreOperation.Create("/long", IN_FLIGHT.getBytes(ISO_8859_1), false)));
    }
    for (int number : numbers) {
      copies.commit(number);
    }
    copies.kill(numbers);
  }

  /** One page of that record never reached the disk, and perhaps nothing after the record. */
  private static void tear(CatalogCopies copies, int number, boolean isLast) throws IOException {
    Path file =
        Directories.list(copies.directory(number).resolve("zookeeper/version-2"), "log.*")
            .getLast();
    byte[] log = Files.readAllBytes(file);
    int inside = new String(log, ISO_8859_1).indexOf(IN_FLIGHT);
    int end = 16;
    while (end < inside) {
      end += 13 + ByteBuffer.wrap(log).getInt(end + Long.BYTES);
    }
    Arrays.fill(log, inside + 4096, inside + 8192, (byte) 0);
    Arrays.fill(log, isLast ? end : log.length, log.length, (byte) 0);
    Files.write(file, log);
  }

  @Test
  void aTornLastRecordInEveryLogIsCutOff() throws IOException {
    try (TestCluster cluster = new TestCluster(3, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      stopAfterALongRecord(copies, 1, 2, 3);
      for (int number = 1; number <= 3; number++) {
        tear(copies, number, true);
        // The next log was begun at that moment too.
        Path next = copies.disk(number).directory().resolve("version-2/log.7f00000001");
        Files.write(next, new byte[number == 3 ? 0 : 4096]);
      }

      copies.start(1, 2, 3);

      assertThat(copies.tables(1)).containsExactly("saved");
    }
  }

  @Test
  void aBadRecordBeforeGoodOnesIsCutOffOnlyByForceAndWhatPrecedesItStays() throws IOException {
    try (TestCluster cluster = new TestCluster(1, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      stopAfterALongRecord(copies, 1);
      tear(copies, 1, false);

      assertThatThrownBy(() -> copies.start(1)).hasMessageContaining("is damaged");
      copies.kill(1);
      copies.force(1);

      assertThat(copies.tables(1)).containsExactly("saved");
      assertThat(copies.disk(1).directory().resolve("damaged-1")).isNotEmptyDirectory();
    }
  }

  @Test
  void testForcedRecoveriesKeepEveryLogThatTheyCut() throws IOException {
    try (TestCluster cluster = new TestCluster(1, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      Path zooKeeper = copies.disk(1).directory();
      stopAfterALongRecord(copies, 1);
      tear(copies, 1, false);
      Map<String, HashCode> damaged = Directories.contents(zooKeeper.resolve("version-2"));
      copies.force(1);
      copies.kill(1);
      Files.writeString(zooKeeper.resolve("version-2/currentEpoch"), "damaged");

      copies.force(1);

      assertThat(Directories.contents(zooKeeper.resolve("damaged-1"))).isEqualTo(damaged);
      assertThat(zooKeeper.resolve("damaged-2")).isNotEmptyDirectory();
    }
  }

  @Test
  void aForcedStartThatCannotKeepTheDamagedFilesChangesNone() throws IOException {
    try (TestCluster cluster = new TestCluster(1, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      stopAfterALongRecord(copies, 1);
      tear(copies, 1, false);
      // Copying this fails, as any copy does on a full disk.
      Path spoiler = copies.disk(1).directory().resolve("version-2/log.0");
      Files.createSymbolicLink(spoiler, Path.of("nowhere"));
      assertThatThrownBy(copies.disk(1)::salvage).isInstanceOf(UncheckedIOException.class);
      Files.deleteIfExists(spoiler);
      copies.force(1);
      assertThat(copies.tables(1)).containsExactly("saved");
    }
  }

  @Test
  void testNoOtherCommitPrecedesTheLeapOfAForcedRecovery() {
    try (TestCluster cluster = new TestCluster(1, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      copies.commit(1, "saved");
      try (Catalog writer = new Catalog(copies.connect(1))) {
        long before = writer.latest().version();
        copies.kill(1);
        CompletableFuture<Void> start = copies.beginForced(1);
        AtomicLong followed = new AtomicLong();
        await(() -> commits(writer, followed));
        start.join();

        assertThat(followed.get()).isGreaterThan(before + Integer.MAX_VALUE);
      }
    }
  }

  /** Notes the version that the commit follows. */
  private static boolean commits(Catalog writer, AtomicLong followed) {
    try (Lease lease = writer.openWrite()) {
      writer.update(
          lease,
          base -> {
            followed.set(base.version());
            // A change of nothing would only read the catalog.
            return new CatalogChange(
                base.withTable(new Table(lease.id(), "t" + lease.id(), List.of(), List.of())));
          });
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  @Test
  @KnownBug(name = "two-coordinators-after-power-loss", failsWith = "waiting for coordinator-3")
  void twoOfThreeServe() {
    try (TestCluster cluster = new TestCluster(3, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      copies.kill(1, 2, 3);
      List<CompletableFuture<Void>> starts = List.of(copies.begin(1), copies.begin(2));

      copies.awaitStatus(
          1,
          text -> {
            assertThat(text).doesNotStartWith("waiting for coordinator-3");
            return starts.stream().allMatch(CompletableFuture::isDone);
          });
    }
  }
}
