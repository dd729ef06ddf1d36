package org.geoquilt.metadata.version;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto.Leaps.Leap;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.metadata.zookeeper.TransactionClock;

/**
 * Says which version was the latest at a time. A version has the time that the store gave its
 * transaction, and those times rise. A time is <em>closed</em> before it is resolved: a transaction
 * with a later time goes through, after which no commit can get that time or an earlier one. So a
 * time never comes to mean another version. See journal/versions-and-times.md. Thread-safe.
 */
public final class CommitTimes {
  /** An entry without data, which is replaced to close a time. */
  public static final String BARRIER = CatalogEntries.path(CatalogEntries.NOTES, "closed");

  private static final int EXACT_PAGES = 1024;
  private static final int VERSIONS_A_PAGE = 1024;
  private static final int REMEMBERED_ANSWERS = 64;

  /** Clocks differ a little, so a time that is no further ahead than this is waited for. */
  private static final Duration NEAR_FUTURE = Duration.ofSeconds(5);

  private final CatalogEntries entries;
  private final TimePages pages;

  /** Each statement of a session asks for the same time. */
  private final Cache<Instant, Long> answers =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(REMEMBERED_ANSWERS).build();

  public CommitTimes(CatalogEntries entries) {
    this(entries, EXACT_PAGES, VERSIONS_A_PAGE);
  }

  CommitTimes(CatalogEntries entries, int exactPages, int versionsAPage) {
    this.entries = entries;
    pages = new TimePages(entries, exactPages, versionsAPage);
  }

  /**
   * Returns the last version that was committed by then, if history reaches back to it. That may be
   * later than the snapshot.
   *
   * @throws SqlException 22023 if the time lies in the future, and 72000 if the version is not
   *     known
   */
  public Optional<Long> versionAt(Instant time, Snapshot latest) {
    long oldest = Math.min(latest.history().oldest(), latest.version());
    Optional<Long> version =
        Optional.ofNullable(answers.getIfPresent(time)).or(() -> lookUp(time, oldest, latest));
    version.ifPresent(found -> answers.put(time, found));
    return version.filter(found -> found >= oldest);
  }

  private Optional<Long> lookUp(Instant time, long oldest, Snapshot latest) {
    long micros = micros(time);
    long closed = micros(close(time));
    if (isAheadOfClocks(closed, Instant.now())) {
      throw unknown(
          "the cluster's clocks have just been set back", "Try again, or give a version.");
    }
    List<VersionTime> commits = new ArrayList<>(pages.around(micros, oldest));
    // The last version lasts until the closing, unless it may have come after that.
    if (!commits.isEmpty()
        && (commits.getLast().micros() <= closed
            || commits.getLast().version() <= latest.version())) {
      commits.add(new VersionTime(commits.getLast().version() + 1, closed));
    }
    List<Tenure> setbacks = Tenure.setbacksIn(commits);
    List<Tenure> possible = Tenure.including(micros, commits);
    List<Tenure> likely =
        possible.stream()
            .filter(each -> setbacks.stream().noneMatch(back -> each.mayHaveSkipped(micros, back)))
            .toList();
    boolean isRepeated =
        possible.size() > 1 && setbacks.stream().anyMatch(back -> back.isShortSetbackOver(micros));
    if (isRepeated || (!possible.isEmpty() && likely.size() != 1)) {
      throw unknown(
          "the cluster's clocks were set back after version %d, so history does not know which version was the latest at that time"
              .formatted(setbacks.getLast().first().version()),
          "Give a version; system.loads lists them.");
    }
    Optional<Long> found = likely.stream().findAny().map(this::soleVersionOf);
    found.ifPresent(version -> requireLasting(new VersionTime(version, micros), oldest));
    return found;
  }

  private void requireLasting(VersionTime answer, long oldest) {
    if (entries.store().read(BARRIER).filter(MetadataStore.Entry::isDatedByOneClock).isPresent()
        && !new ResolvedTimes(entries, pages).promise(answer, oldest)) {
      throw unknown(
          "ZooKeeper's clock was set back, so that time may have meant an earlier version before",
          "Give a version; system.loads lists them.");
    }
  }

  private long soleVersionOf(Tenure tenure) {
    long first = tenure.first().version();
    long next = tenure.next().version();
    long last = next - 1;
    for (Leap leap : VersionLeaps.crossing(entries, first, next)) {
      if (!leap.getRestores()) {
        throw unknown(
            "that time may mean a version that was left behind by a forced recovery or a clone",
            "The last version before that is %d.".formatted(leap.getFrom()));
      }
      last = leap.getTo() == next ? leap.getFrom() : last;
    }
    if (last > first) {
      throw unknown(
          "history no longer knows which of the versions %d to %d was the latest at that time"
              .formatted(first, last),
          "Give one of these versions, or a rounder time.");
    }
    return first;
  }

  private static SqlException unknown(String message, String hint) {
    return new SqlException(SqlState.SNAPSHOT_TOO_OLD, message, hint, null);
  }

  /** Returns a later time than the given one. Reads then see all that was committed by it. */
  private Instant close(Instant time) {
    for (Duration waited = Duration.ZERO; ; ) {
      Instant now = timeOfWriting(BARRIER);
      if (now.isAfter(time)) {
        return now;
      }
      Duration pause = Duration.between(now, time).plusMillis(1);
      waited = waited.plus(pause);
      if (waited.compareTo(NEAR_FUTURE) > 0) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the time " + TextFormat.print(Type.TIMESTAMPTZ, micros(time)) + " lies in the future");
      }
      Uninterruptibles.sleepUninterruptibly(pause);
    }
  }

  /** Replaces an entry that has no data, and returns the time that the store gave that. */
  private Instant timeOfWriting(String path) {
    CatalogEntries.retryUntil(
        () -> {
          if (entries.store().read(path).isEmpty()) {
            entries.apply(List.of(new StoreOperation.Create(path, CatalogEntries.NO_DATA, false)));
          }
          return entries.apply(
              List.of(
                  new StoreOperation.Replace(path, CatalogEntries.NO_DATA, StoreOperation.ANY)));
        });
    long stored = modifiedMicros(path);
    return stored == 0 ? Instant.now() : Instant.EPOCH.plus(stored, ChronoUnit.MICROS);
  }

  private long modifiedMicros(String path) {
    return entries.store().read(path).map(MetadataStore.Entry::modifiedMicros).orElse(0L);
  }

  /**
   * Whether the clocks have been set back since a snapshot's version was committed, or since a time
   * was closed. The store's clock is asked only if the caller's own says so.
   */
  public boolean isAheadOfClocks(Snapshot snapshot, Instant ownTime) {
    return isAheadOfClocks(Math.max(micros(timeOf(snapshot)), modifiedMicros(BARRIER)), ownTime);
  }

  private boolean isAheadOfClocks(long last, Instant ownTime) {
    return TransactionClock.isSetback(last, micros(ownTime))
        && TransactionClock.isSetback(last, micros(timeOfWriting(CatalogEntries.PINS)));
  }

  /** Closes the present time. After a setback, that takes the place of the time closed before. */
  public void closeNow() {
    Instant _ = timeOfWriting(BARRIER);
  }

  private static long micros(Instant time) {
    return time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
  }

  /** Returns when a snapshot's version was committed. */
  public Instant timeOf(Snapshot snapshot) {
    return pages.rootsOf(List.of(snapshot.version())).stream()
        .findAny()
        .map(VersionTime::instant)
        .orElse(snapshot.committedAt());
  }

  /** Returns the first time for which {@link #versionAt} finds this version or a later one. */
  public Instant firstTimeFrom(long version, Snapshot latest) {
    return pages
        .all()
        .filter(commit -> commit.version() >= version)
        .findFirst()
        .map(VersionTime::instant)
        .orElseGet(() -> timeOf(latest));
  }

  public void invalidateCache() {
    answers.invalidateAll();
  }

  /** See {@link TimePages#archive}. */
  public boolean archive(long limit, History history) {
    return pages.archive(limit, history);
  }
}
