package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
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

  @Test
  void testVersionsExpireAfterTheRetentionAndAnIdleCatalogStaysAsItIs() {
    assertThat(step(Duration.ofDays(1), Duration.ofHours(20), false).revisions()).hasSize(200);
    assertThat(step(Duration.ofDays(1), Duration.ofHours(25), false).revisions()).isEmpty();
    long version = catalog.latest().version();
    step(Duration.ofDays(1), Duration.ofHours(50), true);
    assertThat(catalog.latest().version()).isEqualTo(version);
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
