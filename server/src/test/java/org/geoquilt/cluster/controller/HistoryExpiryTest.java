package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.Lease;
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
  void testNoRetentionKeepsNothing() {
    assertThat(step(Duration.ZERO, Duration.ZERO, false)).isEqualTo(History.NONE);
  }
}
