package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.statistics.ColumnStatistics;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.Test;

class CatalogSpaceTest {
  private static final int LONG = 1 << 20;
  private static final int SKETCH_BYTES = 100_000;

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog gateway = new Catalog(ensemble.connect());
  private final Catalog coordinator = new Catalog(ensemble.connect());

  private void commit(UnaryOperator<Snapshot> change) {
    try (Lease lease = gateway.openLoad(null)) {
      gateway.commit(lease, LoadRequest.UNLABELLED, base -> new CatalogChange(change.apply(base)));
    }
  }

  private void load(UnaryOperator<Table> alongside) {
    long part = gateway.newId();
    commit(
        base -> {
          Snapshot next = CatalogTest.withPart(base, part);
          return next.withTable(alongside.apply(next.requireTable("t")));
        });
  }

  private static Table checked(Table table, int number) {
    return table.withRules(List.of(new TableRule.Check("c" + number, "x".repeat(LONG))));
  }

  private static Table sketched(Table table) {
    ColumnStatistics column =
        new ColumnStatistics(0, 0, 0, new byte[SKETCH_BYTES], new byte[0], new byte[0]);
    return table.withStatistics(new TableStatistics(table.rows(), List.of(column)));
  }

  @Test
  void loadsNeitherPayForALongDefinitionNorWriteItAgain() {
    load(table -> sketched(checked(table, 0)));
    for (int i = 0; i < 50; i++) {
      load(table -> table);
    }
    assertThat(ensemble.bytes()).isLessThan(2 * LONG);
    assertThat(coordinator.latest()).isEqualTo(gateway.latest());
  }

  @Test
  void testRecordOfLabelDoesNotGrowWithItsTables() {
    LoadRequest request =
        LoadRequest.of("nightly").withTables(LongStream.range(0, 10_000).boxed().toList());
    load(table -> table);
    long before = ensemble.bytes();
    try (Lease lease = gateway.openLoad(request.label())) {
      gateway.commit(lease, request, base -> new CatalogChange(CatalogTest.withPart(base, 99)));
    }
    assertThat(ensemble.bytes() - before).isLessThan(2000);
  }

  @Test
  void changesToALongDefinitionAreStillLimited() {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 200; i++) {
                int number = i;
                load(table -> checked(table, number));
              }
            })
        .hasMessageContaining("changed too often");
  }

  @Test
  void sharedChunksOutliveTheirVersionsAndThenGo() {
    load(table -> sketched(checked(table, 0)));
    try (SnapshotPin pin = gateway.pin()) {
      load(table -> table);
      load(CatalogSpaceTest::sketched);
      load(table -> checked(table, 1));
      load(table -> table);
      gateway.maintain();
      coordinator.trimVersions(0);
      Table bare =
          pin.snapshot()
              .requireTable("t")
              .withRules(List.of())
              .withStatistics(TableStatistics.NONE);
      assertThat(new Catalog(ensemble.connect()).retention().snapshots())
          .containsExactly(pin.snapshot().withTable(bare), gateway.latest());
    }
    gateway.maintain();
    coordinator.trimVersions(0);
    CatalogEntries entries = new CatalogEntries(ensemble.connect());
    VersionReader versions = new VersionReader(entries);
    assertThat(new HashSet<>(entries.numbers(CatalogEntries.CHUNKS)))
        .isEqualTo(versions.load(versions.head().value()).chunkIds());
  }

  @Test
  void theEarlyChunksOfAWriterThatDiedAreSweptAndNoOthers() {
    MemoryEnsemble.Client dying = ensemble.connect();
    dying.setFaults(
        () ->
            ensemble.bytes() > LONG ? MemoryEnsemble.Fault.UNREACHABLE : MemoryEnsemble.Fault.NONE);
    assertThatThrownBy(() -> commitManyChunks(new Catalog(dying))).isInstanceOf(SqlException.class);
    assertThat(ensemble.bytes()).isGreaterThan(LONG);
    load(table -> table);
    coordinator.trim();
    assertThat(ensemble.bytes()).isLessThan(LONG);

    MemoryEnsemble.Client living = ensemble.connect();
    living.setFaults(
        () -> {
          coordinator.trim();
          return MemoryEnsemble.Fault.NONE;
        });
    commitManyChunks(new Catalog(living));
    coordinator.trim();
    assertThat(new Catalog(ensemble.connect()).latest().tables()).hasSize(15);
  }

  private static void commitManyChunks(Catalog writer) {
    try (Lease lease = writer.openLoad(null)) {
      writer.commit(
          lease,
          LoadRequest.UNLABELLED,
          base -> {
            Snapshot next = base;
            for (int id = 100; id < 114; id++) {
              next = next.withTable(checked(new Table(id, "t" + id, List.of(), List.of()), id));
            }
            return new CatalogChange(next, List.of(), true);
          });
    }
  }

  @Test
  void whileItIsCrowdedLoadsLeaveTheStatisticsAlone() {
    long limit = 20L * SKETCH_BYTES;
    for (int i = 0; i < 50; i++) {
      load(CatalogSpaceTest::sketched);
      coordinator.space().report(ensemble.bytes(), limit);
    }
    assertThat(ensemble.bytes()).isLessThan(limit);
    assertThat(gateway.latest().requireTable("t").rows()).isEqualTo(50);
    assertThat(gateway.latest().requireTable("t").statistics().rows()).isBetween(1L, 10L);

    coordinator.space().report(0, limit);
    load(CatalogSpaceTest::sketched);
    assertThat(gateway.latest().requireTable("t").statistics().rows()).isEqualTo(51);
  }

  @Test
  void whileItIsFullOnlyWhatAddsNothingIsAdmitted() {
    load(table -> table);
    coordinator.space().report(2, 1);
    gateway.space().report(2, 100);
    Snapshot base = gateway.latest();
    Table table = base.requireTable("t");
    long past = System.nanoTime() - 1;

    for (Snapshot next :
        List.of(CatalogTest.withPart(base, 999), base.withTable(checked(table, 0)))) {
      assertThatThrownBy(() -> gateway.space().admit(base, new CatalogChange(next)))
          .isInstanceOf(CatalogSpace.FullException.class);
    }
    assertThatThrownBy(() -> gateway.space().awaitRoom(past))
        .extracting("state")
        .isEqualTo(SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    commit(latest -> latest.withTable(table.since(table)));
    commit(latest -> latest.withoutTable(table.id()));
    assertThat(coordinator.latest().tables()).isEmpty();
  }

  @Test
  void testLoadLeavesItsTurnBeforeItWaitsForRoom() {
    load(table -> table);
    coordinator.space().report(2, 1);
    CommitOrder makingRoomOnceLeft =
        new CommitOrder() {
          @Override
          public void awaitTurn() {}

          @Override
          public void leave() {
            coordinator.space().report(0, 1);
          }
        };
    long before = gateway.latest().version();

    gateway.commit(
        gateway.openLoad(null),
        LoadRequest.UNLABELLED,
        makingRoomOnceLeft,
        head -> new CatalogChange(CatalogTest.withPart(head, 999)));

    assertThat(gateway.latest().version()).isEqualTo(before + 1);
  }

  @Test
  void aLoadWaitsForRoomAndAFlagEndsWithItsCoordinator() throws InterruptedException {
    coordinator.space().report(2, 1);
    CountDownLatch decided = new CountDownLatch(1);
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () ->
                load(
                    table -> {
                      decided.countDown();
                      return table;
                    }),
            Thread::startVirtualThread);
    decided.await();
    assertThat(coordinator.latest().tables()).isEmpty();

    coordinator.close();
    load.join();
    assertThat(gateway.latest().requireTable("t").rows()).isOne();
  }

  /** Commits, as a user without a role, a table of that user's with a check of this text. */
  private void define(String user, String check) {
    long id = gateway.newId();
    try (Lease lease = gateway.openLoad(null)) {
      gateway.commit(
          lease,
          new LoadRequest(null, false, user, null, List.of(), 0, List.of()),
          base -> {
            Table table =
                base.tables().stream()
                    .filter(each -> each.name().equals(user))
                    .findAny()
                    .orElse(new Table(id, user, List.of(), List.of()))
                    .withRules(List.of(new TableRule.Check("c", check)));
            return new CatalogChange(
                base.withTable((Table) table.withRights(user, Protection.INITIAL)));
          });
    }
  }

  @Test
  void testGreedyUsersLeaveRoomForAModestOnesDefinitions() {
    for (int user = 0; user < 6; user++) {
      define("greedy" + user, "x".repeat(2 * LONG - 200));
    }

    assertThatThrownBy(() -> define("late", "x".repeat(LONG))).hasMessageContaining("in all");
    define("modest", "x".repeat(2000));
  }

  @Test
  void testUserWithLongDefinitionsCannotFillACrowdedCatalog() {
    define("greedy", "x".repeat(LONG));

    coordinator.space().report(60, 100);

    assertThatThrownBy(() -> define("greedy", "y".repeat(LONG))).hasMessageContaining("half full");
    define("modest", "x");
    define("greedy", "x");
  }
}
