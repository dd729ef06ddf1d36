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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CopyHistory;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A forced recovery loses only what the missing coordinators alone held. */
@Tag("slow")
class ForcedRecoveryTest {
  @Test
  void itWaitsForACoordinatorThatAnswersAndIsAhead() {
    try (TestCluster cluster = new TestCluster(5, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      copies.kill(1, 2);
      copies.commit(4, "saved");
      copies.kill(3, 4, 5);
      copies.wipe(3);
      CompletableFuture<Void> _ = copies.begin(4);
      List<CompletableFuture<Void>> starts = new ArrayList<>();
      for (int number = 1; number <= 3; number++) {
        starts.add(copies.beginForced(number));
      }
      copies.awaitStatus(3, text -> text.equals("serving") || text.contains("coordinator-4"));

      copies.kill(4);
      starts.add(copies.beginForced(4));
      CatalogCopies.awaitAll(starts);

      assertThat(copies.tables(1)).containsExactly("saved");
    }
  }

  @Test
  void theRowsThatALaggingCopyNamesAreKeptAndSoAreThoseOfTheLostLoads() throws Exception {
    try (TestCluster cluster = TestCluster.keepingHistoryFor(Duration.ZERO, 3, 1)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      run(cluster, "CREATE TABLE early AS SELECT generate_series(1, 100) AS n");
      assertThat(copies.tables(1)).contains("early");
      copies.kill(1);
      copies.commit(2);
      run(cluster, "TRUNCATE early");
      awaitGarbageCollection(cluster);
      List<Path> before = segments(cluster);
      run(cluster, "CREATE TABLE late AS SELECT 1 AS n");
      List<Path> lost = new ArrayList<>(segments(cluster));
      lost.removeAll(before);

      cluster.kill("worker-1");
      copies.kill(2, 3);
      copies.wipe(2);
      copies.force(1, 2);
      cluster.start("worker-1");

      assertEarlyRowsAreWhole(cluster);
      awaitGarbageCollection(cluster);
      assertThat(lost).isNotEmpty().allMatch(Files::exists);

      copies.wipe(3);
      copies.start(3);
      run(cluster, "CALL system.forget_lost_commits()");
      await(() -> lost.stream().noneMatch(Files::exists));
      assertEarlyRowsAreWhole(cluster);
    }
  }

  private static void assertEarlyRowsAreWhole(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect(2);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT sum(n) FROM early")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getLong(1)).isEqualTo(5050);
    }
  }

  @Test
  void whatWasKeptForACoordinatorIsDeletedOnceItIsBack() throws Exception {
    try (TestCluster cluster = TestCluster.keepingHistoryFor(Duration.ZERO, 3, 1)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      run(cluster, "CREATE TABLE early AS SELECT 1 AS n");
      List<Path> early = segments(cluster);
      copies.kill(1);
      copies.commit(2);
      run(cluster, "DROP TABLE early");

      copies.start(1);

      await(() -> early.stream().noneMatch(Files::exists));
    }
  }

  @Test
  void aCopyIsPinnedThoughItsCoordinatorStopsJustAfterCatchingUp() {
    assertPinnedAfter(
        copies -> {
          new LineageFile(copies.directory(1))
              .write(new Lineage("another", 0, 0, List.of(new Lineage.Start(0, 0, 0))));
          assertThatThrownBy(() -> copies.start(1)).hasMessageContaining("another cluster");
          copies.kill(1);
        });
  }

  /** A server without a coordinator stands for one that was paused, and dies as it resumes. */
  @Test
  void andSoIsOneThatCatchesUpWithoutAStart() {
    assertPinnedAfter(
        copies -> {
          try (EmbeddedZooKeeper _ = copies.withoutRule(1)) {
            copies.commit(1);
          }
        });
  }

  private static void assertPinnedAfter(Consumer<CatalogCopies> briefReturnOfTheFirst) {
    try (TestCluster cluster = new TestCluster(3, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      copies.kill(1);
      copies.commit(2);
      try (Catalog catalog = new Catalog(copies.connect(2))) {
        awaitTrimming(catalog);
        briefReturnOfTheFirst.accept(copies);
        awaitTrimming(catalog);
        assertThat(catalog.retention().snapshots())
            .extracting(Snapshot::version)
            .as("the version on its disk")
            .contains(CopyHistory.of(copies.disk(1).examine().orElseThrow()).version());
      }
    }
  }

  /** Makes versions until one of them has been deleted, and with it all before that nobody pins. */
  private static void awaitTrimming(Catalog catalog) {
    long first = catalog.latest().version() + 1;
    await(
        () -> {
          try (Lease lease = catalog.openWrite()) {
            Table table = new Table(lease.id(), "t" + lease.id(), List.of(), List.of());
            long last =
                catalog.update(lease, base -> new CatalogChange(base.withTable(table))).version();
            catalog.trimVersions(0);
            List<Long> kept =
                catalog.retention().snapshots().stream().map(Snapshot::version).toList();
            return !kept.containsAll(LongStream.range(first, last).boxed().toList());
          }
        });
  }

  @Test
  void aRecoveryGivesUpNoCommitUntilAStartShowsThatItWasMade() {
    try (TestCluster cluster = new TestCluster(1, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      copies.kill(1);
      CopyHistory before = CopyHistory.of(copies.disk(1).examine().orElseThrow());
      CopyHistory wentOn = CopyHistory.of(before.cluster(), List.of(), 9, before.starts());
      try (EmbeddedZooKeeper _ = copies.withoutRule(1);
          Catalog catalog = new Catalog(copies.connect(1))) {
        catalog.acceptLoss();
      }
      CopyHistory logged = CopyHistory.of(copies.disk(1).examine().orElseThrow());
      assertThat(before.isSupersededBy(logged)).isTrue();
      assertThat(wentOn.isSupersededBy(logged)).isFalse();

      copies.start(1);
      copies.kill(1);
      assertThat(wentOn.isSupersededBy(CopyHistory.of(copies.disk(1).examine().orElseThrow())))
          .isTrue();
    }
  }

  /** Makes and drops tables until the rows of one have been deleted. */
  private static void awaitGarbageCollection(TestCluster cluster) throws Exception {
    List<Path> old = segments(cluster);
    List<Path> dropped = new ArrayList<>();
    for (int round = 0; dropped.stream().allMatch(Files::exists); round++) {
      assertThat(round).as("nothing is ever deleted").isLessThan(360);
      run(cluster, "CREATE TABLE passing AS SELECT 1 AS n");
      segments(cluster).stream().filter(file -> !old.contains(file)).forEach(dropped::add);
      run(cluster, "DROP TABLE passing");
      Thread.sleep(500);
    }
  }

  private static List<Path> segments(TestCluster cluster) throws IOException {
    return Directories.list(cluster.directory("worker-1").resolve("segments"), "*.segment");
  }

  private static void run(TestCluster cluster, String sql) throws SQLException {
    try (Connection connection = cluster.connect(2);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
