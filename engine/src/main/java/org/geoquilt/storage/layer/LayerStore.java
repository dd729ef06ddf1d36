package org.geoquilt.storage.layer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's layers: which it has, which changes it has heard of, and so what it can answer.
 * {@link LayerCompactor} makes the layers, and {@link LayerPruner} gives them up. Thread-safe, and
 * readers never wait for a disk.
 *
 * <p>A layer counts as synced only once a manifest lists it, and the files that it replaces are
 * deleted only after that.
 */
public final class LayerStore {
  private static final Logger LOG = LoggerFactory.getLogger(LayerStore.class);

  final LayerFiles files;

  final LayerSet set;

  /** Held while the synced layers change and their manifest is written. */
  final ReentrantLock saving = new ReentrantLock();

  private final TimelineFollower timelines;

  /** By storage, the layers that only a manifest whose write failed may list. */
  private final Map<Long, List<Layer>> inDoubt = new ConcurrentHashMap<>();

  private volatile CatalogView catalog;

  private volatile LongConsumer onChange = _ -> {};

  public LayerStore(LayerFiles files, List<LayerManifest> manifests, LongSupplier nanos) {
    this.files = files;
    set = new LayerSet(files, nanos);
    timelines = new TimelineFollower(set, files, saving);
    for (LayerManifest manifest : manifests) {
      TableLayers table = set.table(manifest.storage());
      table.history = manifest.history();
      set.replace(table, manifest.layers(), List.of());
    }
  }

  /**
   * Connects the store to its catalog, before it serves. One without a catalog can only be read.
   *
   * @throws IllegalStateException if the catalog has lost changes that are here, and no operator
   *     has accepted that
   */
  public void follow(CatalogView view) {
    catalog = view;
    timelines.follow(
        catalog,
        set.tables().stream()
            .filter(table -> table.history != null)
            .mapToLong(table -> table.history.version())
            .max()
            .orElse(0));
  }

  public LayerPruner pruner() {
    return new LayerPruner(this);
  }

  /** Sets who is told a storage's id when changes of it become known. It must not wait. */
  public void onChange(LongConsumer listener) {
    onChange = listener;
  }

  /** It differs after anything that may give {@link #snapshot} another result, files aside. */
  public long generation() {
    return set.generation.get();
  }

  /** What a query reads. The store takes note of the changes that the log lists. */
  public LayerMap.Cover snapshot(ChangeLog log) {
    return learn(log)
        ? set.consistently(() -> set.map(log, true).snapshot())
        : LayerMap.Cover.NOTHING;
  }

  /**
   * The keys at which a log's rows are held. It catches up if some of the expected ones are not.
   */
  public KeyRanges held(ChangeLog log, KeyRanges expected) {
    long before = generation();
    KeyRanges held = snapshot(log).held();
    if (held.contains(expected)) {
      return held;
    }
    catchUp(log, 0);
    return generation() == before ? held : snapshot(log).held();
  }

  /**
   * The changes of a storage after a version that are known here, in order. Some may be left out.
   */
  public List<Change> changesAfter(long storage, long version) {
    TableLayers table = set.find(storage).orElse(null);
    return table == null ? List.of() : table.changes.between(version, Long.MAX_VALUE);
  }

  /** Repeats a read of the layers and their files if a merge has come between. */
  public <T> T consistently(Supplier<T> read) {
    return set.consistently(read);
  }

  /** What the synced layers lack of a table at these keys. */
  public List<LayerMap.Gap> gaps(ChangeLog log, KeyRanges keys) {
    return learn(log) ? set.map(log, false).gaps(keys) : List.of();
  }

  /** What this worker can give to one that has this gap. */
  public Optional<Rewrite> filling(ChangeLog log, LayerMap.Gap gap) {
    return learn(log)
        ? set.map(log, true).filling(gap).map(layer -> Rewrite.of(log, layer, 0))
        : Optional.empty();
  }

  /**
   * What this worker can give of the gap's oldest changes. Replicas that have each missed another
   * load can fill none of each other's gaps, but complete each other by taking turns at this.
   */
  public Optional<Rewrite> fillingPrefix(ChangeLog log, LayerMap.Gap gap) {
    return learn(log)
        ? set.map(log, true).fillingPrefix(gap).map(layer -> Rewrite.of(log, layer, 0))
        : Optional.empty();
  }

  /** Whether any layer has rows in this part, so that it must not be deleted. */
  public boolean uses(long part) {
    return set.uses(part);
  }

  /** The parts that a storage's synced layers have rows in, sound or not. */
  public List<PartRef> partsOf(long storage) {
    return set.find(storage).stream()
        .flatMap(table -> table.synced.stream())
        .flatMap(layer -> layer.parts().stream())
        .toList();
  }

  /** Those of them that a read of the log's last version may need. */
  public Stream<PartRef> presentPartsOf(ChangeLog log) {
    return set.find(log.storage()).stream()
        .flatMap(table -> table.synced.stream())
        .filter(layer -> layer.through() > log.floor())
        .flatMap(layer -> layer.unarchived().stream())
        .map(Piece::part);
  }

  /** The parts here that hold the same table's rows, or tombstones, as any worker's merged part. */
  public Set<Long> relativesOf(long merged) {
    return set.tables().stream()
        .map(table -> table.storage)
        .flatMap(
            storage ->
                partsOf(storage).stream()
                    .filter(part -> MergedParts.isOf(merged, storage, part.tombstones())))
        .map(PartRef::id)
        .collect(Collectors.toSet());
  }

  /** Whether the storage of a merged part has synced layers here. */
  public boolean hasManifestFor(long merged) {
    return set.tables().stream()
        .filter(table -> !table.synced.isEmpty())
        .anyMatch(
            table ->
                MergedParts.isOf(merged, table.storage, false)
                    || MergedParts.isOf(merged, table.storage, true));
  }

  /** Notes a log's changes, unless it is of another history than the layers. */
  boolean learn(ChangeLog log) {
    if (!timelines.includes(log)) {
      try {
        timelines.follow(catalog, Math.max(log.version(), timelines.history().version()));
      } catch (SqlException | IllegalStateException e) {
        LOG.warn("table {} is missing here: {}", log.storage(), e.getMessage());
      }
      if (!timelines.includes(log)) {
        return false;
      }
    }
    if (!log.changes().isEmpty() && set.table(log.storage()).changes.addAll(log.changes())) {
      set.table(log.storage()).changedAt = set.now();
      set.generation.incrementAndGet();
      onChange.accept(log.storage());
    }
    return true;
  }

  /**
   * Fetches the changes that an abridged log leaves out, if any of them is unknown here.
   *
   * @param snapshot as in {@link CatalogView#changes}
   */
  public void catchUp(ChangeLog log, long snapshot) {
    if (catalog == null || log.base() == log.version() || !learn(log)) {
      return;
    }
    TableLayers table = set.table(log.storage());
    table.fetching.lock();
    try {
      long known = table.changes.unbrokenFrom(log.base());
      if (known < log.version()) {
        catalog
            .changes(new VersionSpan(log.storage(), known, log.version()), snapshot)
            .ifPresent(this::learn);
      }
    } catch (SqlException e) {
      LOG.info("the changes of table {} are out of reach: {}", log.storage(), e.getMessage());
    } finally {
      table.fetching.unlock();
    }
  }

  /**
   * Adds layers of a log's changes durably, and gives up what they make needless. Their parts must
   * be synced. If this fails, those that were written for them are deleted.
   */
  public void install(ChangeLog log, List<Layer> added) {
    boolean mayBeListed = false;
    saving.lock();
    try {
      if (log.version() > timelines.history().version()) {
        timelines.follow(catalog, Math.max(log.version(), timelines.history().version()));
      }
      if (log.version() > timelines.history().version() || !timelines.includes(log)) {
        throw new SqlException(
            SqlState.UNAVAILABLE, "the catalog does not show version " + log.version());
      }
      TableLayers table = set.table(log.storage());
      List<Layer> next =
          set.withoutCovered(Stream.concat(added.stream(), table.synced.stream()).toList());
      // A manifest whose write fails may still be the one that the next start finds. The files of
      // the old one are then not listed, so its own must stay.
      mayBeListed = true;
      saveOrRestore(table, next, added);
      List<Long> unused;
      synchronized (set) {
        List<Layer> inMemory = new ArrayList<>(table.inMemory);
        inMemory.removeIf(
            old ->
                added.stream()
                    .anyMatch(
                        layer ->
                            layer.header().overlaps(old.header())
                                && layer.keys().intersects(old.keys())));
        unused = set.replace(table, next, inMemory);
      }
      unused.forEach(files::delete);
      mayBeListed = false;
    } finally {
      saving.unlock();
      if (!mayBeListed) {
        added.forEach(this::deleteUnused);
      }
    }
  }

  /**
   * Adds the layers of a manifest that a start could not read. It returns false, and adds nothing,
   * if the catalog has since given up any of their changes.
   */
  public boolean adopt(LayerManifest manifest) {
    saving.lock();
    try {
      if (!timelines.includes(manifest)) {
        return false;
      }
      List<Layer> added = new ArrayList<>(manifest.layers());
      added.removeAll(set.table(manifest.storage()).synced);
      install(ChangeLog.empty(manifest.storage()), added);
      return true;
    } finally {
      saving.unlock();
    }
  }

  private void saveOrRestore(TableLayers table, List<Layer> next, List<Layer> added) {
    try {
      save(table, next);
    } catch (SqlException e) {
      inDoubt.computeIfAbsent(table.storage, _ -> new ArrayList<>()).addAll(added);
      restoreManifest(table);
      throw e;
    }
  }

  /** Once the manifest is known to list none of the layers in doubt, their files can go. */
  private void restoreManifest(TableLayers table) {
    save(table, table.synced);
    inDoubt.remove(table.storage).forEach(this::deleteUnused);
  }

  /** Deletes what installations have left behind that could write no manifest at all. */
  public void deleteStranded() {
    for (long storage : inDoubt.keySet()) {
      saving.lock();
      try {
        if (inDoubt.containsKey(storage)) {
          TableLayers table = set.table(storage);
          restoreManifest(table);
          set.removeIfEmpty(table);
        }
      } catch (SqlException e) {
        LOG.debug("the manifest of table {} still cannot be written", storage, e);
      } finally {
        saving.unlock();
      }
    }
  }

  /** Deletes the merged parts of a layer that was not installed, or was at once replaced. */
  public void deleteUnused(Layer layer) {
    layer.parts().stream()
        .map(PartRef::id)
        .filter(part -> MergedParts.isMerged(part) && !uses(part))
        .forEach(files::delete);
  }

  void installInMemory(ChangeLog log, Layer added) {
    List<Long> unused = List.of();
    synchronized (set) {
      if (timelines.includes(log)) {
        TableLayers table = set.table(log.storage());
        List<Layer> next = new ArrayList<>(table.inMemory);
        next.removeIf(old -> old.header().overlaps(added.header()));
        next.addFirst(added);
        unused = set.replace(table, table.synced, next);
      }
    }
    unused.forEach(files::delete);
    deleteUnused(added);
  }

  /** Writes the manifests anew that are damaged or gone. */
  public void saveAgainUnless(LongPredicate isSound) {
    for (TableLayers table : set.tables()) {
      saving.lock();
      try {
        if (!table.synced.isEmpty() && !isSound.test(table.storage)) {
          LOG.warn(
              "the manifest of table {} is damaged or gone, and is written again", table.storage);
          files.save(new LayerManifest(table.storage, table.history, table.synced));
        }
      } catch (SqlException e) {
        LOG.warn(
            "the manifest of table {} could not be written: {}", table.storage, e.getMessage());
      } finally {
        saving.unlock();
      }
    }
  }

  void save(TableLayers table, List<Layer> layers) {
    Timelines history = timelines.history();
    files.save(new LayerManifest(table.storage, history, layers));
    table.history = history;
  }

  int timeline() {
    Timelines history = timelines.history();
    return history == null ? 0 : history.current();
  }
}
