package org.geoquilt.metadata.label;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * The last load of each producer; see {@link ProducerLabel}. Each producer has one entry, which
 * every commit of its replaces. A restore changes the entries by {@link RestoreMarkers}.
 */
public final class ProducerRecords {
  /** Their entries take about 5 MiB of each coordinator's heap. */
  static final int MAX_PRODUCERS = 10_000;

  /** A user with fewer producers may add one beyond that limit, until it is exceeded by half. */
  private static final int ASSURED_PRODUCERS = MAX_PRODUCERS / 100;

  /** It is created with the first producer. */
  static final String DIRECTORY = CatalogEntries.TOP + "/producers";

  private final CatalogEntries entries;
  private final LoadTrimmer trimmer;

  /** For each of this node's restores, the producers that it sets, and the version that it saw. */
  private final Map<Long, Map<String, Long>> decidedAt = new ConcurrentHashMap<>();

  ProducerRecords(CatalogEntries entries, LoadTrimmer trimmer) {
    this.entries = entries;
    this.trimmer = trimmer;
  }

  static String path(String producer) {
    return CatalogEntries.escapedPath(DIRECTORY, producer);
  }

  static ProducerLabel labelOf(CatalogProto.Load load) {
    return ProducerLabel.parse(load.getLabel()).orElseThrow();
  }

  /** Returns the step of a commit that makes this load its producer's last. */
  StoreOperation advance(CatalogProto.Load load, LabelLookup known) {
    ProducerLabel label = labelOf(load);
    String path = path(label.producer());
    byte[] data = CatalogEntries.encode(load);
    if (label.number() > 1 || known.exists(path)) {
      return new StoreOperation.Replace(path, data, StoreOperation.ANY);
    }
    if (!known.exists(DIRECTORY)) {
      createDirectory();
    }
    return new StoreOperation.Create(path, data, false);
  }

  private void createDirectory() {
    CatalogEntries.retryUntil(
        () ->
            entries.store().read(DIRECTORY).isPresent()
                || entries.apply(
                    List.of(new StoreOperation.Create(DIRECTORY, CatalogEntries.NO_DATA, false))));
  }

  private List<String> paths() {
    return entries.store().read(DIRECTORY).isEmpty()
        ? List.of()
        : Lists.transform(
            entries.store().list(DIRECTORY), name -> CatalogEntries.path(DIRECTORY, name));
  }

  /** Fails with 53400 if there is no room for another producer of this user, beside so many. */
  void checkRoomFor(String user, int count) {
    if (count >= MAX_PRODUCERS * 3 / 2
        || (count >= MAX_PRODUCERS
            && Collections.frequency(owners().values(), user) >= ASSURED_PRODUCERS)) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "there is no room for another producer: a cluster can have " + MAX_PRODUCERS,
          "Nothing was changed. An administrator can make room with CALL system.forget_producer(name); system.producers shows the names.",
          null);
    }
  }

  /**
   * Returns each producer's last number as of a version. The entries have only the latest, so the
   * loads since that version are taken off again.
   *
   * @throws SqlException 40001 if the records of those loads are no longer kept
   */
  public SortedMap<String, Long> numbersAt(long version) {
    RestoreMarkers restores = new RestoreMarkers(entries);
    List<CatalogProto.Load> latest =
        entries.values(paths(), CatalogProto.Load.parser()).stream()
            .flatMap(stored -> restores.counting(stored).stream())
            .filter(
                load ->
                    load.getVersion() > 0
                        || restores.committed(load).orElseThrow().getVersion() <= version)
            .toList();
    SortedMap<String, Long> numbers = new TreeMap<>();
    latest.stream()
        .map(ProducerRecords::labelOf)
        .forEach(label -> numbers.put(label.producer(), label.number()));
    if (latest.stream().anyMatch(load -> load.getVersion() > version)) {
      loadsSince(version)
          .forEach(
              later ->
                  numbers.computeIfPresent(
                      later.producer(), (_, last) -> Math.min(last, later.number() - 1)));
    }
    numbers.values().removeIf(number -> number == 0);
    return numbers;
  }

  /** Returns the user to whom each producer belongs now, where that was recorded. */
  public Map<String, String> owners() {
    Map<String, String> owners = new HashMap<>();
    RestoreMarkers restores = new RestoreMarkers(entries);
    entries.values(paths(), CatalogProto.Load.parser()).stream()
        .flatMap(load -> restores.committed(load).stream())
        .filter(CatalogProto.Load::hasAuthor)
        .forEach(load -> owners.put(labelOf(load).producer(), load.getAuthor().getUser()));
    return owners;
  }

  private List<ProducerLabel> loadsSince(long version) {
    List<CatalogProto.Load> commits =
        LoadRecords.read(
            entries,
            entries.numbers(CatalogEntries.LOADS).stream().filter(each -> each > version).toList());
    if (trimmer.trimmedThrough() > version) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the producers' numbers are no longer known for a snapshot as old as this one",
          "Read system.producers at the start of the transaction.",
          null);
    }
    return commits.stream()
        .flatMap(commit -> LoadRecords.loadsOf(commit).stream())
        .flatMap(load -> ProducerLabel.parse(load.getLabel()).stream())
        .toList();
  }

  /**
   * Stores the last of each producer's loads in a backup. A producer that is known stays as it is,
   * unless the restore takes it back.
   */
  void addRestored(List<CatalogProto.Load> loads) {
    Map<String, CatalogProto.Load> last = new TreeMap<>();
    loads.forEach(
        load ->
            last.merge(
                labelOf(load).producer(),
                load,
                BinaryOperator.maxBy(Comparator.comparingLong(each -> labelOf(each).number()))));
    if (!last.isEmpty()) {
      createDirectory();
    }
    BinaryOperator<CatalogProto.Load> merger = new RestoreMarkers(entries)::merge;
    last.forEach(
        (producer, load) ->
            CatalogEntries.retryUntil(() -> tryRestore(path(producer), load, merger)));
  }

  private boolean tryRestore(
      String path, CatalogProto.Load load, BinaryOperator<CatalogProto.Load> merger) {
    var stored = entries.read(path, CatalogProto.Load.parser());
    if (stored.isEmpty()) {
      return entries.apply(
          List.of(new StoreOperation.Create(path, CatalogEntries.encode(load), false)));
    }
    CatalogProto.Load old = stored.get().value();
    CatalogProto.Load merged = merger.apply(old, load);
    byte[] data = CatalogEntries.encode(merged);
    return merged.equals(old)
        || RestoreMarkers.attemptsIn(old)
            .filter(each -> each.getVersion() == 0 && each.getId() == load.getId())
            .anyMatch(each -> labelOf(each).number() >= labelOf(load).number())
        || entries.apply(List.of(new StoreOperation.Replace(path, data, stored.get().revision())));
  }

  /**
   * Forgets a producer, whose next load must then have the number 1. Fails with 42704 if it is
   * unknown.
   */
  public void forget(String producer) {
    String path = path(producer);
    CatalogEntries.retryUntil(entries::catchUp);
    Optional<CatalogProto.Load> last = entries.value(path, CatalogProto.Load.parser());
    if (last.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "producer \"" + producer + "\" does not exist");
    }
    CatalogEntries.retryUntil(
        () ->
            entries.apply(List.of(new StoreOperation.Delete(path, StoreOperation.ANY)))
                || wasForgotten(path, last.get()));
  }

  /**
   * A deletion whose answer was lost may have been applied, and the producer may have begun again.
   */
  private boolean wasForgotten(String path, CatalogProto.Load last) {
    return entries
        .value(path, CatalogProto.Load.parser())
        .filter(now -> now.equals(last) || labelOf(now).number() > labelOf(last).number())
        .isEmpty();
  }

  /**
   * Lets the commit of an open restore take back the records of these producers. This, or that
   * commit, fails with 40001 if one has gone on since the version at which that was decided.
   */
  void takeBack(long restore, long version, Set<String> producers) {
    Set<Long> known = Set.copyOf(decidedAt.keySet());
    Sets.difference(known, Set.copyOf(entries.numbers(CatalogEntries.WRITES)))
        .forEach(decidedAt::remove);
    decidedAt
        .computeIfAbsent(restore, _ -> new ConcurrentHashMap<>())
        .putAll(Maps.toMap(producers, _ -> version));
    RestoreMarkers restores = new RestoreMarkers(entries);
    replace(
        producers.stream().map(ProducerRecords::path).toList(),
        stored -> {
          restores.committed(stored).ifPresent(last -> requireNoLaterThan(version, last));
          return Optional.of(restores.takingBack(stored, restore, version));
        });
  }

  /**
   * Repeats the check of {@link #takeBack} for an attempt to commit the restore. Every load of a
   * producer replaces the head, so it holds for the head that was read before this call.
   */
  public void checkTakenBack(long restore) {
    Map<String, Long> versions = decidedAt.getOrDefault(restore, Map.of());
    RestoreMarkers restores = new RestoreMarkers(entries);
    entries
        .values(
            versions.keySet().stream().map(ProducerRecords::path).toList(),
            CatalogProto.Load.parser())
        .stream()
        .flatMap(stored -> restores.committed(stored).stream())
        .forEach(last -> requireNoLaterThan(versions.get(labelOf(last).producer()), last));
  }

  private static void requireNoLaterThan(long version, CatalogProto.Load last) {
    if (last.getVersion() > version) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "producer \"%s\" has sent a load during the restore".formatted(labelOf(last).producer()),
          "Stop the producer, and run the restore again.",
          null);
    }
  }

  /** Deletes the records that restores have taken back. */
  void deleteTakenBack() {
    replace(paths(), new RestoreMarkers(entries)::withoutTakenBack);
  }

  private void replace(
      List<String> paths, Function<CatalogProto.Load, Optional<CatalogProto.Load>> edit) {
    for (String path : paths) {
      CatalogEntries.retryUntil(
          () ->
              entries
                  .read(path, CatalogProto.Load.parser())
                  .map(old -> tryReplace(path, old, edit.apply(old.value())))
                  .orElse(true));
    }
  }

  private boolean tryReplace(
      String path, CatalogEntries.Read<CatalogProto.Load> old, Optional<CatalogProto.Load> next) {
    return next.equals(Optional.of(old.value()))
        || entries.apply(
            List.of(
                next.isEmpty()
                    ? new StoreOperation.Delete(path, old.revision())
                    : new StoreOperation.Replace(
                        path, CatalogEntries.encode(next.get()), old.revision())));
  }
}
