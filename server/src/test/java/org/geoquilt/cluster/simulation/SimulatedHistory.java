package org.geoquilt.cluster.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;

/**
 * Keeps history while the faults last, and names, releases and expires versions at random. Then it
 * gives all up.
 */
final class SimulatedHistory {
  private final World world;
  private final Catalog catalog;

  /** Whether it mostly keeps no version but the named ones. */
  private final boolean isShort;

  private boolean keepsOneSnapshot;

  SimulatedHistory(World world, boolean isShort) {
    this.isShort = isShort;
    this.world = world;
    catalog = world.newCatalog();
  }

  /** Returns the named versions, the oldest, and one halfway, each as a query reads it. */
  static List<Snapshot> someKeptVersions(Snapshot head) {
    long oldest = Math.min(head.history().oldest(), head.version());
    return Stream.concat(
            head.history().snapshots().stream().map(NamedSnapshot::version),
            Stream.of(oldest, (oldest + head.version()) / 2))
        .filter(version -> version < head.version())
        .distinct()
        .map(version -> read(new PastSnapshot(head, version)))
        .toList();
  }

  private static Snapshot read(PastSnapshot past) {
    return past.addTables(
        past.present().withNamespace(Namespace.EMPTY).withVersion(past.version()),
        past.definitions().tables().stream().map(Table::id).collect(Collectors.toSet()));
  }

  /** From now on it keeps no history but one named snapshot, of the version that it finds first. */
  void keepOneSnapshot() {
    keepsOneSnapshot = true;
  }

  /** Runs until the run ends. */
  void run() {
    while (true) {
      try {
        catalog.maintain();
        try (Lease lease = catalog.openWrite()) {
          catalog.update(lease, head -> new CatalogChange(head.withHistory(next(head))));
          world.referee().count("changes of history");
        }
      } catch (SqlException _) {
        // The next turn decides afresh.
      }
      world.time().sleep(world.random().nextLong(1, 3000));
    }
  }

  private History next(Snapshot head) {
    History history = head.history().withRetention(Duration.ofDays(1), head.version());
    long kept = world.random().nextLong(history.oldest(), head.version() + 1);
    if (!world.isStormy()) {
      return History.NONE;
    } else if (keepsOneSnapshot) {
      return (history.snapshots().isEmpty()
              ? history.withSnapshot(new NamedSnapshot("season", head.version(), Instant.EPOCH))
              : history)
          .expiring(head.version());
    } else if (isShort && (history.snapshots().size() > 3 || world.random().nextBoolean())) {
      return history.expiring(head.version());
    }
    return switch (world.random().nextInt(5)) {
      case 0, 1 ->
          history.withSnapshot(new NamedSnapshot("s" + head.version(), kept, Instant.EPOCH));
      case 2 ->
          history.snapshots().isEmpty()
              ? history
              : history.withoutSnapshot(history.snapshots().getFirst().name());
      default -> history.expiring(kept);
    };
  }
}
