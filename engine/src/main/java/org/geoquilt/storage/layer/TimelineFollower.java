package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker's layers on the timeline of its catalog, across forced recoveries. Thread-safe.
 */
final class TimelineFollower {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineFollower.class);

  private final LayerSet set;
  private final LayerFiles files;
  private final ReentrantLock saving;
  private volatile Timelines history;

  TimelineFollower(LayerSet set, LayerFiles files, ReentrantLock saving) {
    this.set = set;
    this.files = files;
    this.saving = saving;
  }

  /** Returns the catalog's history as it was last read, or null before that. */
  Timelines history() {
    return history;
  }

  /** Whether the catalog has given up none of a manifest's changes. */
  boolean includes(LayerManifest manifest) {
    return endBy(manifest.layers(), history.lastSharedVersion(manifest.history()));
  }

  /** Whether a log is of the history that the layers follow. */
  boolean includes(ChangeLog log) {
    Timelines known = history;
    TableLayers table = set.find(log.storage()).orElse(null);
    return known == null
        || (log.timeline() <= known.current()
            && log.version() <= known.endOf(log.timeline())
            && (table == null || !table.changes.contradict(log.changes())));
  }

  /**
   * Reads the catalog's history, and cuts off the changes that it has given up, as pg_rewind does.
   */
  void follow(CatalogView catalog, long expectedVersion) {
    saving.lock();
    try {
      Timelines now = catalog.timelines(expectedVersion);
      if (history != null
          && !now.supersedes(history)
          && now.lastSharedVersion(history) < history.version()) {
        throw new SqlException(
            SqlState.UNAVAILABLE, "the catalog went back to before version " + history.version());
      }
      set.tables().forEach(table -> rewind(table, now));
      if (history != null && now.supersedes(history)) {
        synchronized (set) {
          forgetUnsynced(now);
        }
      }
      history = now;
    } finally {
      saving.unlock();
    }
  }

  private void rewind(TableLayers table, Timelines now) {
    long shared = table.synced.isEmpty() ? 0 : now.lastSharedVersion(table.history);
    if (endBy(table.synced, shared)) {
      return;
    }
    checkState(
        now.supersedes(table.history), "the catalog went back to before this worker's newest rows");
    LOG.warn(
        "the catalog has given up the changes of table {} after version {}", table.storage, shared);
    files.keepAbandoned(new LayerManifest(table.storage, table.history, table.synced));
    List<Layer> kept =
        table.synced.stream()
            .filter(layer -> layer.from() < shared && layer.header().oldest() <= shared)
            .map(layer -> layer.cut(0, shared))
            .toList();
    files.save(new LayerManifest(table.storage, now, kept));
    table.history = now;
    set.replace(table, kept, List.of()).forEach(files::delete);
  }

  private void forgetUnsynced(Timelines now) {

    for (TableLayers table : set.tables()) {
      table.changes.forget(0, Long.MAX_VALUE);
      table.checkpoint = null;
      set.replace(table, table.synced, List.of()).forEach(files::delete);
    }
    history = now;
    set.generation.incrementAndGet();
  }

  /** Whether no later change has added rows to the layers, or dropped any. */
  private static boolean endBy(List<Layer> layers, long version) {
    return layers.stream()
        .allMatch(layer -> Math.max(layer.through(), layer.header().oldest()) <= version);
  }
}
