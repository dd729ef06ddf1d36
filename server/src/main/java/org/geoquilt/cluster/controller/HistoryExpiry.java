package org.geoquilt.cluster.controller;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.HistoryQuota;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the beginning of history forward: as versions grow old, and sooner where a worker's disk or
 * the catalog runs short. The {@link LogTrimmer} and {@link GarbageCollection} then free the space.
 */
final class HistoryExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryExpiry.class);

  /** Old versions expire so many times in one retention, which is once a minute for a day's. */
  private static final int STEPS = 1440;

  /** A history of no more versions than this is given up at once, and not by halves. */
  private static final int FEW_VERSIONS = 64;

  /**
   * History expires at most so many times as fast as time passes, so a wrong clock cannot wipe it
   * out.
   */
  private static final int CATCH_UP_RATE = 4;

  private final Catalog catalog;
  private final Supplier<Duration> setting;
  private final InstantSource clock;
  private final LongSupplier nanos;
  private long nextExpiry;

  HistoryExpiry(
      Catalog catalog, Supplier<Duration> setting, InstantSource clock, LongSupplier nanos) {
    this.nanos = nanos;
    nextExpiry = nanos.getAsLong();
    this.catalog = catalog;
    this.setting = setting;
    this.clock = clock;
  }

  /** Does whatever is due. Each call during a shortage gives up the older half of history. */
  void step(boolean diskIsShort) {
    Snapshot latest = catalog.latest();
    History history = latest.history();
    Duration retention = setting.get();
    long oldest = oldestByAge(latest, retention);
    if (!HistoryQuota.USUAL.apply(latest).equals(history)) {
      LOG.warn("history has too many revisions, so the busiest relations give up their oldest");
      new HistoryNotes(catalog).noteShortened(clock.instant());
      commit(HistoryQuota.USUAL::apply);
    }
    boolean isShort = diskIsShort || (!history.revisions().isEmpty() && catalog.space().isFull());
    if (isShort && hasChanges(latest)) {
      new HistoryNotes(catalog).noteShortened(clock.instant());
      oldest = Math.max(oldest, history.oldest());
      long versions = latest.version() - oldest;
      oldest += versions <= FEW_VERSIONS ? versions : versions / 2;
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
    try (Lease lease = catalog.openWrite()) {
      catalog.update(lease, head -> new CatalogChange(head.withHistory(change.apply(head))));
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

  private long oldestByAge(Snapshot latest, Duration retention) {
    if (nanos.getAsLong() - nextExpiry < 0 || retention.isZero() || !hasChanges(latest)) {
      return 0;
    }
    Duration pause = Comparators.max(Duration.ofSeconds(2), retention.dividedBy(STEPS));
    nextExpiry = nanos.getAsLong() + pause.toNanos();
    Instant limit =
        catalog
            .times()
            .firstTimeFrom(latest.history().oldest() + 1, latest)
            .plus(Comparators.max(pause, Duration.ofMinutes(1)).multipliedBy(CATCH_UP_RATE));
    return catalog
        .times()
        .versionAt(Comparators.min(clock.instant().minus(retention), limit), latest)
        .orElse(0L);
  }

  /** Whether expiry could free anything. If not, it would only make an idle cluster commit. */
  private static boolean hasChanges(Snapshot latest) {
    long oldest = latest.history().oldest();
    return latest.tables().stream().anyMatch(table -> table.log().version() > oldest)
        || latest.history().revisions().stream().anyMatch(revision -> revision.version() > oldest);
  }
}
