package org.geoquilt.metadata;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.DefinitionQuota;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Backpressure on the catalog's bytes, old versions included, all of which every coordinator holds
 * in its heap. Each one measures its own copy, and raises a flag that lasts no longer than its
 * session. Clients' commits obey the flags; the controller's do not, since they make room.
 */
public final class CatalogSpace {
  /**
   * Over half of the limit. Loads leave the statistics as they are, which are most of their bytes.
   */
  static final String CROWDED = CatalogEntries.escapedPath(CatalogEntries.NOTES, "crowded");

  /** Over the limit. Commits that add anything wait, and then fail. */
  private static final String FULL = CatalogEntries.escapedPath(CatalogEntries.NOTES, "full");

  /** Longer than it takes to close the pin of a coordinator that has stopped, and to trim. */
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(15);

  private static final Duration POLL = Duration.ofMillis(100);

  private final CatalogEntries entries;

  CatalogSpace(CatalogEntries entries) {
    this.entries = entries;
  }

  /** For a coordinator, several times a second. */
  public void report(long bytes, long limit) {
    show(CROWDED, bytes > limit / 2);
    show(FULL, bytes > limit);
  }

  /** Only the one that raised a flag lowers it, since the others may have larger heaps. */
  private void show(String flag, boolean raised) {
    Optional<MetadataStore.Entry> shown = entries.store().read(flag);
    if (raised && shown.isEmpty()) {
      byte[] data = CatalogEntries.encode(CatalogEntries.scalar(1));
      entries.apply(List.of(new StoreOperation.Create(flag, data, true)));
    } else if (!raised && shown.isPresent() && shown.get().owner() == entries.store().session()) {
      entries.apply(List.of(new StoreOperation.Delete(flag, StoreOperation.ANY)));
    }
  }

  public boolean isFull() {
    return isRaised(FULL);
  }

  private boolean isRaised(String flag) {
    return entries.store().read(flag).isPresent();
  }

  /** Ends an attempt to commit that has changed nothing. Its loads should {@link #awaitRoom}. */
  public static final class FullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private FullException() {
      super("the catalog is full", null, false, false);
    }
  }

  /** When a commit that begins now gives up waiting for room. */
  public static long deadline() {
    return System.nanoTime() + USUAL_PATIENCE.toNanos();
  }

  /**
   * Returns what may be committed for this change. It never waits, since the commits that make room
   * would wait behind it.
   */
  CatalogChange admit(Snapshot base, CatalogChange change) {
    if (!isRaised(CROWDED)) {
      return change;
    }
    Namespace next = change.next().namespace();
    List<Namespace.Change> changes = next.changesSince(base.namespace());
    if (isRaised(FULL) && changes.stream().anyMatch(CatalogSpace::grows)) {
      throw new FullException();
    }
    for (Namespace.Change each : changes) {
      if (each.after() instanceof Table table) {
        next = next.with(withoutNewStatistics(base.table(table.id()).orElse(null), table));
      }
    }
    return new CatalogChange(
        change.next().withNamespace(next),
        change.reliedOn(),
        change.restores(),
        change.alteredDrops());
  }

  private static boolean grows(Namespace.Change change) {
    return DefinitionQuota.defines(change)
        || (change.before() instanceof Table old
            && change.after() instanceof Table table
            && (!table.pending().isEmpty() || table.log().version() > old.log().version()));
  }

  private static Table withoutNewStatistics(Table old, Table table) {
    boolean stillApt = old != null && old.columns().equals(table.columns()) && table.rows() > 0;
    return old != null && old.statistics().equals(table.statistics())
        ? table
        : table.withStatistics(stillApt ? old.statistics() : TableStatistics.NONE);
  }

  /** Returns once the catalog is not full, or fails with 53400 at the deadline. */
  public void awaitRoom(long deadline) {
    do {
      if (System.nanoTime() - deadline > 0) {
        throw new SqlException(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "the catalog is full: it may take a sixth of a coordinator's heap",
            "Nothing was changed. End old transactions, start the coordinators that are down, drop"
                + " tables, or give the coordinators more memory.",
            null);
      }
      LockSupport.parkNanos(POLL.toNanos());
    } while (isRaised(FULL));
  }
}
