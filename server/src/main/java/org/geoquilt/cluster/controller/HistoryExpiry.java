package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.HistoryQuota;
import org.geoquilt.metadata.version.VersionAges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the beginning of history forward: as versions grow old, and sooner where a worker's disk or
 * the catalog runs short. The {@link LogTrimmer} and {@link GarbageCollection} then free the space.
 * Age is running time, as {@link VersionAges} counts it, so no wrong clock can end history.
 */
final class HistoryExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryExpiry.class);

  /** A history of no more versions than this is given up at once, and not by halves. */
  private static final int FEW_VERSIONS = 64;

  private final Catalog catalog;
  private final Supplier<Duration> setting;
  private final InstantSource clock;
  private final VersionAges ages;

  HistoryExpiry(
      Catalog catalog, Supplier<Duration> setting, InstantSource clock, LongSupplier nanos) {
    ages = catalog.ages(nanos);
    this.catalog = catalog;
    this.setting = setting;
    this.clock = clock;
  }

  /** Does whatever is due. Each call during a shortage gives up the older half of history. */
  void step(boolean diskIsShort) {
    catalog.leaps().makePlanned();
    Snapshot latest = catalog.latest();
    if (catalog.times().isAheadOfClocks(latest, clock.instant())) {
      LOG.warn("the cluster's clocks were set back after version {}", latest.version());
      // Times are known again from the first version that is dated by the present clock.
      update(head -> head.withVersion(head.version() + 1));
      catalog.times().closeNow();
    }
    History history = latest.history();
    Duration retention = setting.get();
    long oldest =
        retention.isZero() || !hasChanges(latest) ? 0 : ages.advance(latest.version(), retention);
    if (!HistoryQuota.USUAL.apply(latest).equals(history)) {
      LOG.warn("history has too many revisions, so the busiest relations give up their oldest");
      new HistoryNotes(catalog).noteShortened(clock.instant());
      commit(HistoryQuota.USUAL::apply);
    }
    boolean isShort = diskIsShort || (!history.revisions().isEmpty() && catalog.space().isFull());
    if (isShort && hasChanges(latest)) {
      new HistoryNotes(catalog).noteShortened(clock.instant());
      oldest = Math.max(oldest, history.oldest());
      long versions = catalog.leaps().distance(oldest, latest.version());
      oldest =
          catalog
              .leaps()
              .stepBack(latest.version(), versions <= FEW_VERSIONS ? 0 : (versions + 1) / 2);
      LOG.warn(
          "{} is short of space, so history now begins at version {}",
          diskIsShort ? "a worker" : "the catalog",
          oldest);
    }
    long first = oldest;
    if (!expired(latest, first, retention).equals(history)) {
      commit(head -> expired(head, first, retention));
    }
  }

  private void commit(Function<Snapshot, History> change) {
    update(head -> head.withHistory(change.apply(head)));
  }

  private void update(UnaryOperator<Snapshot> change) {
    try (Lease lease = catalog.openWrite()) {
      catalog.update(lease, head -> new CatalogChange(change.apply(head)));
    }
  }

  private static History expired(Snapshot head, long oldest, Duration retention) {
    History history = head.history();
    // Without a retention, every revision has expired as soon as it is made.
    return history.retention().equals(retention)
            && oldest <= history.oldest()
            && !retention.isZero()
        ? history
        : history
            .expiring(oldest)
            .withRetention(retention, head.version())
            .withoutUnreachable(head.namespace());
  }

  /** Whether expiry could free anything. If not, it would only make an idle cluster commit. */
  private static boolean hasChanges(Snapshot latest) {
    long oldest = latest.history().oldest();
    return latest.tables().stream().anyMatch(table -> table.log().version() > oldest)
        || latest.history().revisions().stream().anyMatch(revision -> revision.version() > oldest);
  }
}
