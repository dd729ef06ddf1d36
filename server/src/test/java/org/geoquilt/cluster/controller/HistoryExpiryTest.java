package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks when the controller gives history up. */
class HistoryExpiryTest {
  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());

  @BeforeEach
  void makeHistory() {
    catalog.create();
    step(Duration.ofDays(1), Duration.ZERO, false);
    for (int count = 0; count < 200; count++) {
      try (Lease lease = catalog.openWrite()) {
        catalog.update(
            lease,
            head ->
                new CatalogChange(
                    head.withTable(new Table(lease.id(), "t" + lease.id(), List.of(), List.of()))));
      }
    }
  }

  private History step(Duration retention, Duration later, boolean diskIsShort) {
    new HistoryExpiry(catalog, () -> retention, () -> Instant.now().plus(later), () -> 0)
        .step(diskIsShort);
    return catalog.latest().history();
  }

  /** Lets a new controller run for so long, with a clock that is so far ahead. */
  private History run(Duration time, Duration ahead) {
    AtomicLong nanos = new AtomicLong();
    HistoryExpiry expiry =
        new HistoryExpiry(
            catalog, () -> Duration.ofDays(1), () -> Instant.now().plus(ahead), nanos::get);
    for (; nanos.get() <= time.toNanos(); nanos.addAndGet(Duration.ofMinutes(1).toNanos())) {
      expiry.step(false);
    }
    return catalog.latest().history();
  }

  @Test
  void testVersionsExpireAfterTheRetentionAndAnIdleCatalogStaysAsItIs() {
    assertThat(run(Duration.ofHours(20), Duration.ZERO).revisions()).hasSize(200);
    assertThat(run(Duration.ofHours(5), Duration.ZERO).revisions()).isEmpty();
    long version = catalog.latest().version();
    step(Duration.ofDays(1), Duration.ofHours(50), true);
    assertThat(catalog.latest().version()).isEqualTo(version);
  }

  @Test
  void testWrongClockAtAStartEndsNoHistory() {
    assertThat(run(Duration.ofMinutes(10), Duration.ofDays(2)).revisions()).hasSize(200);
  }

  /** Two controllers overlap, pause and restart, and their wall clocks are anywhere. */
  @Test
  void testVersionLastsItsRetentionAndLittleLongerUnderAnyClocks() {
    Random random = new Random(1);
    Duration retention = Duration.ofHours(1);
    AtomicLong nanos = new AtomicLong();
    Supplier<HistoryExpiry> start =
        () -> {
          long origin = random.nextLong();
          return new HistoryExpiry(
              catalog,
              () -> retention,
              () -> Instant.now().plus(Duration.ofHours(random.nextInt(-10_000, 10_000))),
              () -> origin + nanos.get());
        };
    HistoryExpiry[] controllers = {start.get(), start.get()};
    TreeMap<Long, Long> versions = new TreeMap<>(Map.of(0L, catalog.latest().version()));
    for (int step = 0; step < 3000; step++) {
      long now = nanos.addAndGet(Duration.ofSeconds(random.nextInt(1, 20)).toNanos());
      if (random.nextInt(step / 500 % 2 == 0 ? 5 : 200) == 0) {
        commit(head -> head.withTable(new Table(7, "at " + now, List.of(), List.of())));
        versions.put(now, catalog.latest().version());
      }
      if (random.nextInt(100) == 0) {
        controllers[0] = start.get();
      }
      controllers[random.nextInt(30) == 0 ? 1 : 0].step(false);
      long oldest = catalog.latest().history().oldest();
      Optional.ofNullable(versions.ceilingEntry(now - retention.toNanos() + 1))
          .ifPresent(young -> assertThat(oldest).isLessThan(young.getValue()));
      Optional.ofNullable(versions.floorEntry(now - retention.toNanos() * 3 / 2))
          .ifPresent(old -> assertThat(oldest).isGreaterThanOrEqualTo(old.getValue()));
    }
  }

  @Test
  void testShortDiskTakesTheOlderHalfFirst() {
    assertThat(step(Duration.ofDays(1), Duration.ZERO, true).revisions()).hasSizeBetween(99, 101);
  }

  @Test
  void testShortageIsReportedForOneRetention() {
    HistoryNotes notes = new HistoryNotes(catalog);
    assertThat(notes.shortenedAt(Instant.now())).isEmpty();
    step(Duration.ofDays(1), Duration.ZERO, true);
    assertThat(notes.shortenedAt(Instant.now())).isPresent();
    assertThat(notes.shortenedAt(Instant.now().plus(Duration.ofHours(25)))).isEmpty();
  }

  @Test
  void testNamedSnapshotAloneKeepsOnlyItsOwnTables() {
    step(Duration.ZERO, Duration.ZERO, false);
    Table named = catalog.latest().tables().getFirst();
    Table later = new Table(catalog.newId(), "later", List.of(), List.of());
    commit(
        head ->
            head.withHistory(
                head.history()
                    .withSnapshot(new NamedSnapshot("season", head.version(), Instant.EPOCH))));
    commit(head -> head.withTable(later));
    commit(head -> head.withoutTable(later.id()).withoutTable(named.id()));

    assertThat(step(Duration.ZERO, Duration.ZERO, false).retiredTables())
        .extracting(Table::id)
        .containsExactly(named.id());
    long version = catalog.latest().version();
    assertThat(step(Duration.ZERO, Duration.ZERO, false).revisions()).hasSize(1);
    assertThat(catalog.latest().version()).isEqualTo(version);
  }

  private void commit(UnaryOperator<Snapshot> change) {
    try (Lease lease = catalog.openWrite()) {
      catalog.update(lease, head -> new CatalogChange(change.apply(head)));
    }
  }

  @Test
  void testNoRetentionKeepsNothing() {
    assertThat(step(Duration.ZERO, Duration.ZERO, false)).isEqualTo(History.NONE);
  }
}
