package org.geoquilt.metadata.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks that the catalog's history gives back earlier versions, and does not grow with a feed. */
class StoredHistoryTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog catalog = new Catalog(ensemble.connect());

  @BeforeEach
  void create() {
    catalog.create();
    commit(
        head -> head.withHistory(head.history().withRetention(Duration.ofDays(1), head.version())));
  }

  private Snapshot commit(UnaryOperator<Snapshot> change) {
    try (Lease lease = catalog.openWrite()) {
      return catalog.update(lease, head -> new CatalogChange(change.apply(head)));
    }
  }

  private static Table withRow(Table table, long part) {
    return table.withPending(
        List.of(new Part(part, 0, false, 1, KeyRanges.ALL, GeometrySummary.NONE)));
  }

  private static Snapshot changeAtRandom(Snapshot head, Random random) {
    long id = 1000 + head.version();
    History history = head.history();
    if (head.tables().size() < 3) {
      return head.withTable(new Table(id, "t" + id, List.of(), List.of()));
    }
    Table table = head.tables().get(random.nextInt(3));
    long kept = random.nextLong(history.oldest(), head.version() + 1);
    return switch (random.nextInt(12)) {
      case 0 -> head.without(table);
      case 1, 2 -> head.withTable(table.named("t" + id));
      case 3, 4 -> head.withTable(table.since(table));
      case 5 -> head.withHistory(history.expiring(kept).withoutUnreachable(head.namespace()));
      case 6 ->
          head.withHistory(
              history.snapshots().size() < 3
                  ? history.withSnapshot(new NamedSnapshot("s" + id, kept, Instant.EPOCH))
                  : history.withoutSnapshot(history.snapshots().get(random.nextInt(3)).name()));
      default -> head.withTable(withRow(table, id));
    };
  }

  private static List<String> describe(Snapshot snapshot) {
    return snapshot.tables().stream()
        .map(
            table ->
                "%s %d (%d, %d]"
                    .formatted(
                        table.name(),
                        table.log().storage(),
                        table.log().floor(),
                        table.log().version()))
        .toList();
  }

  @Test
  @Tag("slow")
  void testEveryKeptVersionHasItsTablesAndNothingStaysAfterExpiry() {
    Random random = new Random(1);
    Map<Long, List<String>> expected = new HashMap<>();
    for (int step = 0; step < 600; step++) {
      Snapshot written = commit(head -> changeAtRandom(head, random));
      expected.put(written.version(), describe(written));
      Snapshot read = new Catalog(ensemble.connect()).latest();
      expected.keySet().removeIf(version -> !read.history().keeps(version));
      expected.forEach(
          (version, tables) -> {
            PastSnapshot past = new PastSnapshot(read, version);
            Set<Long> ids =
                past.definitions().tables().stream().map(Table::id).collect(Collectors.toSet());
            assertThat(describe(past.addTables(read.withNamespace(Namespace.EMPTY), ids)))
                .isEqualTo(tables);
          });
    }
    History onlyNamed = catalog.latest().history().expiring(Long.MAX_VALUE);
    assertThat(onlyNamed.retiredTables())
        .hasSizeLessThanOrEqualTo(3 * onlyNamed.snapshots().size());
    for (NamedSnapshot named : onlyNamed.snapshots()) {
      onlyNamed = onlyNamed.withoutSnapshot(named.name());
    }
    assertThat(onlyNamed.revisions()).isEmpty();

    commit(head -> head.withNamespace(Namespace.EMPTY).withHistory(History.NONE));
    catalog.trimVersions(0);
    assertThat(ensemble.entries().keySet())
        .filteredOn(path -> path.startsWith(CatalogEntries.CHUNKS + "/"))
        .hasSize(3);
  }

  @Test
  void testFeedAddsOnlyTimesOfWhichOneASecondStays() {
    CommitTimes times = new CommitTimes(new CatalogEntries(ensemble.connect()), 2, 50);
    Snapshot first = commit(head -> head.withTable(new Table(7, "t", List.of(), List.of())));
    TreeMap<Instant, Long> versions = new TreeMap<>();
    for (int load = 0; load < 1000; load++) {
      Snapshot next =
          commit(head -> head.withTable(withRow(head.requireTable("t"), head.version())));
      versions.put(next.committedAt(), next.version());
      times.archive(next.version(), next.history());
      catalog.trimVersions(0);
    }

    Snapshot latest = catalog.latest();
    assertThat(latest.history()).isSameAs(first.history());
    versions.descendingMap().entrySet().stream()
        .limit(50)
        .forEach(
            recent ->
                assertThat(times.versionAt(recent.getKey(), latest)).contains(recent.getValue()));
    List<Instant> seconds =
        Stream.iterate(
                versions.firstKey().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1),
                latest.committedAt()::isAfter,
                time -> time.plusSeconds(1))
            .toList();
    seconds.forEach(
        second ->
            assertThat(times.versionAt(second, latest))
                .contains(versions.floorEntry(second).getValue()));
    assertThat(
            versions.keySet().stream()
                .filter(
                    time ->
                        catchThrowableOfType(
                                SqlException.class, () -> times.versionAt(time, latest))
                            == null))
        .hasSizeLessThan(200 + seconds.size());
  }
}
