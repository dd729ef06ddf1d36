package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.History;
import org.geoquilt.data.type.Times;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Stores the times of versions. A version's root has its time, and before the root is deleted that
 * time is copied into a page here, so a commit pays nothing. The pages stay few: beyond the last
 * million versions, only the first and last version of each second are kept.
 */
record TimePages(CatalogEntries entries, int exactPages, int versionsAPage) {
  /** Pages with every version, each named by its first. */
  private static final String EXACT = CatalogEntries.path(CatalogEntries.NOTES, "times");

  /** The older pages, which have been thinned out. */
  private static final String THINNED = CatalogEntries.path(CatalogEntries.NOTES, "thinned-times");

  /** The commits on both sides of each place in those pages where the clocks were set back. */
  private static final String SETBACKS = CatalogEntries.path(CatalogEntries.NOTES, "setbacks");

  /** The steps of thinned times, in seconds. They divide an hour, so round times stay exact. */
  private static final List<Long> STEPS = List.of(1L, 2L, 5L, 10L, 30L, 60L, 300L, 900L, 3600L);

  /** Returns all that are known, of which each comes after those of the earlier versions. */
  Stream<VersionTime> all() {
    return Stream.concat(
        Stream.of(THINNED, EXACT)
            .flatMap(
                directory ->
                    pagesIn(directory).stream().flatMap(page -> read(directory, page).stream())),
        rootsOf(entries.numbers(CatalogEntries.VERSIONS)).stream());
  }

  /**
   * Returns some known commits from a version on, in order. Among them are those on both sides of
   * each setback, and between any two setbacks the last one by that time and the first one after
   * it. Times move from roots to exact pages to thinned ones. Read in that order, none is missed.
   */
  List<VersionTime> around(long micros, long oldest) {
    TreeMap<Long, VersionTime> found = new TreeMap<>();
    Consumer<VersionTime> note = commit -> found.put(commit.version(), commit);
    rootsOf(entries.numbers(CatalogEntries.VERSIONS)).forEach(note);
    for (String directory : List.of(EXACT, THINNED)) {
      TreeSet<Long> pages = new TreeSet<>(pagesIn(directory));
      if (!pages.isEmpty()) {
        read(directory, pages.last()).forEach(note);
      }
      long end = Long.MAX_VALUE;
      for (VersionTime edge : read(SETBACKS).reversed()) {
        note.accept(edge);
        Optional.ofNullable(pages.floor(edge.version()))
            .ifPresent(page -> read(directory, page).forEach(note));
        search(micros, directory, List.copyOf(pages.subSet(edge.version(), end)), note);
        end = edge.version();
      }
      search(micros, directory, List.copyOf(pages.headSet(end)), note);
    }
    return List.copyOf(found.tailMap(oldest).values());
  }

  /** A binary search, which reads both the pages between which it ends. */
  private void search(long micros, String directory, List<Long> pages, Consumer<VersionTime> note) {
    for (int low = 0, high = pages.size(); low < high; ) {
      int middle = (low + high) / 2;
      List<VersionTime> commits = read(directory, pages.get(middle));
      commits.forEach(note);
      if (commits.isEmpty() || commits.getFirst().micros() <= micros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
  }

  /**
   * Copies the times of the versions before a limit, and deletes those that have expired.
   *
   * @return false if another writer got in the way, so that those versions' roots must stay
   */
  boolean archive(long limit, History history) {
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
    List<VersionTime> last = pages.isEmpty() ? List.of() : read(EXACT, pages.getLast());
    long archived = last.isEmpty() ? -1 : last.getLast().version();
    List<VersionTime> added =
        rootsOf(
            entries.numbers(CatalogEntries.VERSIONS).stream()
                .filter(each -> each > archived && each >= history.oldest() && each < limit)
                .toList());
    List<StoreOperation> steps = appending(EXACT, added);
    notingSetbacks(
            Stream.concat(last.reversed().stream().limit(1), added.stream()).toList(), history)
        .ifPresent(steps::add);
    return steps.isEmpty() || entries.apply(steps);
  }

  private Optional<StoreOperation> notingSetbacks(List<VersionTime> commits, History history) {
    List<Tenure> added = Tenure.setbacksIn(commits);
    if (added.isEmpty()) {
      return Optional.empty();
    }
    var stored = entries.read(SETBACKS, CatalogProto.TimePage.parser());
    List<VersionTime> all =
        Stream.concat(
                stored.stream().flatMap(read -> VersionTime.listIn(read.value()).stream()),
                added.stream().flatMap(setback -> Stream.of(setback.first(), setback.next())))
            .filter(commit -> commit.version() >= history.oldest())
            .toList();
    return Optional.of(CatalogEntries.replacing(SETBACKS, stored, VersionTime.pageOf(all)));
  }

  private void deleteExpired(String directory, History history) {
    List<Long> pages = pagesIn(directory);
    for (long page : pages) {
      if (read(directory, page).stream().anyMatch(commit -> commit.version() >= history.oldest())) {
        return;
      }
      entries.apply(List.of(deletion(directory, page)));
    }
  }

  /** Keeps the first and last version of each step, which has a second for each day of history. */
  private static List<VersionTime> thinned(List<VersionTime> commits, Duration retention) {
    long step =
        Times.MICROS_PER_SECOND
            * STEPS.stream()
                .filter(seconds -> seconds >= retention.toDays())
                .findFirst()
                .orElse(STEPS.getLast());
    return commits.stream()
        .collect(Collectors.groupingBy(commit -> Math.ceilDiv(commit.micros(), step)))
        .values()
        .stream()
        .flatMap(ofStep -> Stream.of(ofStep.getFirst(), ofStep.getLast()).distinct())
        .sorted(Comparator.comparingLong(VersionTime::version))
        .toList();
  }

  /** Returns the steps that add versions to a directory's last page, and begin more as it fills. */
  private List<StoreOperation> appending(String directory, List<VersionTime> added) {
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
    List<VersionTime> all =
        new ArrayList<>(open.map(page -> VersionTime.listIn(page.value())).orElse(List.of()));
    long known = all.isEmpty() ? -1 : all.getLast().version();
    added.stream().filter(commit -> commit.version() > known).forEach(all::add);
    for (List<VersionTime> page : Lists.partition(all, versionsAPage)) {
      String path = CatalogEntries.path(directory, page.getFirst().version());
      steps.add(
          page.getFirst().version() <= known
              ? new StoreOperation.Replace(
                  path,
                  CatalogEntries.encode(VersionTime.pageOf(page)),
                  open.orElseThrow().revision())
              : new StoreOperation.Create(
                  path, CatalogEntries.encode(VersionTime.pageOf(page)), false));
    }
    return steps;
  }

  private static StoreOperation deletion(String directory, long page) {
    return new StoreOperation.Delete(CatalogEntries.path(directory, page), StoreOperation.ANY);
  }

  /** Returns the times of those of the versions that still have their roots. */
  List<VersionTime> rootsOf(List<Long> versions) {
    List<String> paths =
        Lists.transform(versions, version -> CatalogEntries.path(CatalogEntries.VERSIONS, version));
    return Streams.zip(
            paths.stream(),
            entries.store().readAll(paths).stream(),
            (path, found) -> found.map(entry -> timeOf(path, entry)))
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * The store's time counts, since a writer may have a wrong clock or be held up. Where the store
   * has only whole milliseconds, or no time at all, the writer's stamp supplies the rest.
   */
  private static VersionTime timeOf(String path, MetadataStore.Entry entry) {
    var root = EntryFormat.decode(path, entry.data(), CatalogProto.Root.parser());
    long stored = entry.createdMicros();
    long stamped = root.getCommittedMicros();
    return new VersionTime(
        root.getVersion(), stored == 0 || stored == stamped / 1000 * 1000 ? stamped : stored);
  }

  private List<Long> pagesIn(String directory) {
    return entries.store().read(directory).isEmpty() ? List.of() : entries.numbers(directory);
  }

  private List<VersionTime> read(String directory, long page) {
    return read(CatalogEntries.path(directory, page));
  }

  private List<VersionTime> read(String path) {
    return entries
        .value(path, CatalogProto.TimePage.parser())
        .map(VersionTime::listIn)
        .orElse(List.of());
  }
}
