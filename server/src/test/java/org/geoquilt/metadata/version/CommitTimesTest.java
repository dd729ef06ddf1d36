package org.geoquilt.metadata.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.TreeMap;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.session.state.AsOf;
import org.junit.jupiter.api.Test;

/** Checks that a time never means another version than the one that was the latest then. */
class CommitTimesTest {
  @Test
  void testThinnedTimeIsExactOrRefused() {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    Catalog catalog = new Catalog(ensemble.connect());
    catalog.create();
    CommitTimes times = new CommitTimes(new CatalogEntries(ensemble.connect()), 2, 20);
    TreeMap<Instant, Long> versions = new TreeMap<>();
    Instant second = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    while (versions.tailMap(second).size() < 200) {
      try (Lease lease = catalog.openWrite()) {
        Table table = new Table(7, "t" + versions.size(), List.of(), List.of());
        Snapshot next =
            catalog.update(
                lease,
                head ->
                    new CatalogChange(
                        head.withTable(table)
                            .withHistory(History.NONE.withRetention(Duration.ofDays(1), 0))));
        versions.put(times.timeOf(next), next.version());
        second = versions.firstKey().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
        times.archive(next.version(), next.history());
        catalog.trimVersions(0);
      }
    }

    Snapshot latest = catalog.latest();
    assertThat(new AsOf.Time(second).resolve(latest, catalog))
        .isEqualTo(versions.floorEntry(second).getValue());
    versions.forEach(
        (time, version) -> {
          try {
            assertThat(new AsOf.Time(time).resolve(latest, catalog)).isEqualTo(version);
          } catch (SqlException refusal) {
            assertThat(refusal.state()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
            assertThat(version).isLessThan(latest.version() - 20);
          }
        });
  }
}
