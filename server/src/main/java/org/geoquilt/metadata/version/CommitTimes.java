package org.geoquilt.metadata.version;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Times;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Says which version was the latest at a time. A version's root has its time, and before the root
 * is deleted that time is copied into a page here, so a commit pays nothing. The pages stay few:
 * beyond the last million versions, only the first and last version of each second are kept.
 * Thread-safe.
 */
public final class CommitTimes {
  /** Pages with every version, each named by its first. */
  private static final String EXACT = CatalogEntries.path(CatalogEntries.NOTES, "times");

  /** The older pages, which have been thinned out. */
  private static final String THINNED = CatalogEntries.path(CatalogEntries.NOTES, "thinned-times");

  private static final int EXACT_PAGES = 1024;
  private static final int VERSIONS_A_PAGE = 1024;
  private static final int REMEMBERED_ANSWERS = 64;

  /** The steps of thinned times, in seconds. They divide an hour, so round times stay exact. */
  private static final List<Long> STEPS = List.of(1L, 2L, 5L, 10L, 30L, 60L, 300L, 900L, 3600L);

  /**
   * A writer that is held up for longer has lost its session, so a greater gap is a wrong clock.
   */
  private static final long LONGEST_DELAY_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** A version, and its time in microseconds since 1970. */
  private record Commit(long version, long micros) {}

  private final CatalogEntries entries;
  private final int exactPages;
  private final int versionsAPage;

  /** Each statement of a session asks for the same time. */
  private final Cache<Instant, Long> answers =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(REMEMBERED_ANSWERS).build();

  public CommitTimes(CatalogEntries entries) {
    this(entries, EXACT_PAGES, VERSIONS_A_PAGE);
  }

  CommitTimes(CatalogEntries entries, int exactPages, int versionsAPage) {
    this.entries = entries;
    this.exactPages = exactPages;
    this.versionsAPage = versionsAPage;
  }

  /**
   * Returns the last version up to a snapshot that is known to have been committed by then, if
   * history reaches back to it. A later one may have been too, if its time was thinned out.
   */
  public Optional<Long> versionAt(Instant time, Snapshot latest) {
    if (isLatestAt(time, latest)) {
      return Optional.of(latest.version());
    }
    return lastBy(time, around(time)).filter(found -> found >= latest.history().oldest());
  }

  /** Returns the same, but fails with 72000 if the time of the next version was thinned out. */
  public Optional<Long> exactVersionAt(Instant time, Snapshot latest) {
    if (isLatestAt(time, latest)) {
      return Optional.of(latest.version());
    }
    Optional<Long> version =
        Optional.ofNullable(answers.getIfPresent(time)).or(() -> lookUpExactly(time, latest));
    version.ifPresent(found -> answers.put(time, found));
    return version.filter(found -> found >= latest.history().oldest());
  }

  private boolean isLatestAt(Instant time, Snapshot latest) {
    return !time.isBefore(latest.committedAt()) && !time.isBefore(timeOf(latest));
  }

  private Optional<Long> lookUpExactly(Instant time, Snapshot latest) {
    List<Commit> commits = around(time);
    Optional<Long> found =
        lastBy(time, commits).filter(version -> version >= latest.history().oldest());
    if (found.isPresent()) {
      long next =
          commits.stream()
              .mapToLong(Commit::version)
              .filter(later -> later > found.get())
              .min()
              .orElse(latest.version());
      if (next > found.get() + 1) {
        throw new SqlException(
            SqlState.SNAPSHOT_TOO_OLD,
            "history no longer knows which of the versions %d to %d was the latest at that time"
                .formatted(found.get(), next - 1),
            "Give one of these versions, or a rounder time.",
            null);
      }
    }
    return found;
  }

  private static Optional<Long> lastBy(Instant time, List<Commit> commits) {
    return commits.stream()
        .filter(commit -> !instant(commit).isAfter(time))
        .map(Commit::version)
        .max(Comparator.naturalOrder());
  }

  /** Returns when a snapshot's version was committed. */
  public Instant timeOf(Snapshot snapshot) {
    return rootsOf(List.of(snapshot.version())).stream()
        .findAny()
        .map(CommitTimes::instant)
        .orElse(snapshot.committedAt());
  }

  /** Returns the first time for which {@link #versionAt} finds this version or a later one. */
  public Instant firstTimeFrom(long version, Snapshot latest) {
    return Stream.concat(
            Stream.of(THINNED, EXACT)
                .flatMap(
                    directory ->
                        pagesIn(directory).stream()
                            .flatMap(page -> read(directory, page).stream())),
            rootsOf(entries.numbers(CatalogEntries.VERSIONS)).stream())
        .filter(commit -> commit.version >= version)
        .findFirst()
        .map(CommitTimes::instant)
        .orElse(latest.committedAt());
  }

  private static Instant instant(Commit commit) {
    return Instant.EPOCH.plus(commit.micros, ChronoUnit.MICROS);
  }

  /**
   * Returns some known commits, among which are the last one by that time and the first one after
   * it. Times move from roots to exact pages to thinned ones. Read in that order, none is missed.
   */
  private List<Commit> around(Instant time) {
    List<Commit> found = new ArrayList<>(rootsOf(entries.numbers(CatalogEntries.VERSIONS)));
    for (String directory : List.of(EXACT, THINNED)) {
      List<Long> pages = pagesIn(directory);
      // A binary search reads both the pages between which it ends.
      for (int low = 0, high = pages.size(); low < high; ) {
        int middle = (low + high) / 2;
        List<Commit> commits = read(directory, pages.get(middle));
        found.addAll(commits);
        if (commits.isEmpty() || !instant(commits.getFirst()).isAfter(time)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
    }
    return found;
  }

  public void invalidateCache() {
    answers.invalidateAll();
  }

  /**
   * Copies the times of the versions before a limit, and deletes those that have expired.
   *
   * @return false if another writer got in the way, so that those versions' roots must stay
   */
  public boolean archive(long limit, History history) {
    Stream.of(THINNED, EXACT).forEach(directory -> deleteExpired(directory, history));
    List<Long> pages = pagesIn(EXACT);
    for (long page : pages.subList(0, Math.max(0, pages.size() - exactPages))) {
      List<StoreOperation> steps =
          appending(THINNED, thinned(read(EXACT, page), history.retention()));
      steps.add(deletion(EXACT, page));
      if (!entries.apply(steps)) {
        return false;
      }
    }
    long archived =
        pages.isEmpty()
            ? -1
            : read(EXACT, pages.getLast()).stream().mapToLong(Commit::version).max().orElse(-1);
    List<Long> versions =
        entries.numbers(CatalogEntries.VERSIONS).stream()
            .filter(version -> version > archived && version >= history.oldest() && version < limit)
            .toList();
    List<StoreOperation> steps = appending(EXACT, rootsOf(versions));
    return steps.isEmpty() || entries.apply(steps);
  }

  private void deleteExpired(String directory, History history) {
    List<Long> pages = pagesIn(directory);
    for (long page : pages) {
      if (read(directory, page).stream().anyMatch(commit -> commit.version >= history.oldest())) {
        return;
      }
      entries.apply(List.of(deletion(directory, page)));
    }
  }

  /** Keeps the first and last version of each step, which has a second for each day of history. */
  private static List<Commit> thinned(List<Commit> commits, Duration retention) {
    long step =
        Times.MICROS_PER_SECOND
            * STEPS.stream()
                .filter(seconds -> seconds >= retention.toDays())
                .findFirst()
                .orElse(STEPS.getLast());
    return commits.stream()
        .collect(Collectors.groupingBy(commit -> Math.ceilDiv(commit.micros, step)))
        .values()
        .stream()
        .flatMap(ofStep -> Stream.of(ofStep.getFirst(), ofStep.getLast()).distinct())
        .sorted(Comparator.comparingLong(Commit::version))
        .toList();
  }

  /** Returns the steps that add versions to a directory's last page, and begin more as it fills. */
  private List<StoreOperation> appending(String directory, List<Commit> added) {
    List<StoreOperation> steps = new ArrayList<>();
    if (added.isEmpty()) {
      return steps;
    } else if (entries.store().read(directory).isEmpty()) {
      steps.add(new StoreOperation.Create(directory, CatalogEntries.NO_DATA, false));
    }
    var open =
        pagesIn(directory).reversed().stream()
            .findFirst()
            .flatMap(
                page ->
                    entries.read(
                        CatalogEntries.path(directory, page), CatalogProto.TimePage.parser()));
    List<Commit> all = new ArrayList<>(open.map(page -> decode(page.value())).orElse(List.of()));
    long known = all.isEmpty() ? -1 : all.getLast().version;
    added.stream().filter(commit -> commit.version > known).forEach(all::add);
    for (List<Commit> page : Lists.partition(all, versionsAPage)) {
      String path = CatalogEntries.path(directory, page.getFirst().version);
      steps.add(
          page.getFirst().version <= known
              ? new StoreOperation.Replace(path, encode(page), open.orElseThrow().revision())
              : new StoreOperation.Create(path, encode(page), false));
    }
    return steps;
  }

  private static StoreOperation deletion(String directory, long page) {
    return new StoreOperation.Delete(CatalogEntries.path(directory, page), StoreOperation.ANY);
  }

  /**
   * A writer stamps a root before it sends it, and may be held up in between. So the store's own
   * time counts where it is later: every read that begins after that time waits for the version.
   */
  private List<Commit> rootsOf(List<Long> versions) {
    List<Commit> commits = new ArrayList<>();
    List<String> paths =
        Lists.transform(versions, version -> CatalogEntries.path(CatalogEntries.VERSIONS, version));
    Streams.forEachPair(
        paths.stream(),
        entries.store().readAll(paths).stream(),
        (path, found) ->
            found.ifPresent(
                entry -> {
                  var root = EntryFormat.decode(path, entry.data(), CatalogProto.Root.parser());
                  long stamped = root.getCommittedMicros();
                  long delay = TimeUnit.MILLISECONDS.toMicros(entry.createdMillis()) - stamped;
                  commits.add(
                      new Commit(
                          root.getVersion(),
                          delay > 0 && delay < LONGEST_DELAY_MICROS ? stamped + delay : stamped));
                }));
    return commits;
  }

  private List<Long> pagesIn(String directory) {
    return entries.store().read(directory).isEmpty() ? List.of() : entries.numbers(directory);
  }

  private List<Commit> read(String directory, long page) {
    return entries
        .value(CatalogEntries.path(directory, page), CatalogProto.TimePage.parser())
        .map(CommitTimes::decode)
        .orElse(List.of());
  }

  private static List<Commit> decode(CatalogProto.TimePage page) {
    List<Commit> commits = new ArrayList<>();
    Commit commit = new Commit(0, 0);
    for (int at = 0; at < page.getVersionsCount(); at++) {
      commit =
          new Commit(commit.version + page.getVersions(at), commit.micros + page.getMicros(at));
      commits.add(commit);
    }
    return commits;
  }

  private static byte[] encode(List<Commit> commits) {
    CatalogProto.TimePage.Builder page = CatalogProto.TimePage.newBuilder();
    Commit previous = new Commit(0, 0);
    for (Commit commit : commits) {
      page.addVersions(commit.version - previous.version)
          .addMicros(commit.micros - previous.micros);
      previous = commit;
    }
    return CatalogEntries.encode(page.build());
  }
}
