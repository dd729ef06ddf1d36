package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
 * {@link LayerCompactor} makes the layers. Thread-safe, and readers never wait for a disk.
 *
 * <p>A layer counts as synced only once a manifest lists it, and the files that it replaces are
 * deleted only after that. A key is given up only on the controller's word.
 */
public final class LayerStore {
  private static final Logger LOG = LoggerFactory.getLogger(LayerStore.class);

  final LayerFiles files;

  final LayerSet set;

  /** Held while the synced layers change and their manifest is written. */
  private final ReentrantLock saving = new ReentrantLock();

  private volatile CatalogView catalog;
  private volatile Timelines history;

  private volatile LongConsumer onChange = _ -> {};

  public LayerStore(LayerFiles files, List<LayerManifest> manifests, LongSupplier nanos) {
    this.files = files;
    set = new LayerSet(files, nanos);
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
    followHistory(
        set.tables().stream()
            .filter(table -> table.history != null)
            .mapToLong(table -> table.history.version())
            .max()
            .orElse(0));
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
    if (!isOfThisHistory(log)) {
      try {
        followHistory(Math.max(log.version(), history.version()));
      } catch (SqlException | IllegalStateException e) {
        LOG.warn("table {} is missing here: {}", log.storage(), e.getMessage());
      }
      if (!isOfThisHistory(log)) {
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

  private boolean isOfThisHistory(ChangeLog log) {
    Timelines known = history;
    TableLayers table = set.find(log.storage()).orElse(null);
    return known == null
        || (log.timeline() <= known.current()
            && log.version() <= known.endOf(log.timeline())
            && (table == null || !table.changes.contradict(log.changes())));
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
      if (log.version() > history.version()) {
        followHistory(Math.max(log.version(), history.version()));
      }
      if (log.version() > history.version() || !isOfThisHistory(log)) {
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
      if (!endBy(manifest.layers(), history.lastSharedVersion(manifest.history()))) {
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

  /** Whether no later change has added rows to the layers, or dropped any. */
  private static boolean endBy(List<Layer> layers, long version) {
    return layers.stream()
        .allMatch(layer -> Math.max(layer.through(), layer.header().oldest()) <= version);
  }

  private void saveOrRestore(TableLayers table, List<Layer> next, List<Layer> added) {
    try {
      save(table, next);
    } catch (SqlException e) {
      save(table, table.synced);
      added.forEach(this::deleteUnused);
      throw e;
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
      if (isOfThisHistory(log)) {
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

  /**
   * Gives up the layers in memory that a truncation has left behind. No checkpoint replaces those.
   */
  void forgetTruncated(ChangeLog log) {
    TableLayers table = set.table(log.storage());
    List<Long> unused = List.of();
    synchronized (set) {
      List<Layer> kept =
          table.inMemory.stream().filter(layer -> layer.from() >= log.floor()).toList();
      if (kept.size() < table.inMemory.size()) {
        unused = set.replace(table, table.synced, kept);
      }
    }
    unused.forEach(files::delete);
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

  private void save(TableLayers table, List<Layer> layers) {
    files.save(new LayerManifest(table.storage, history, layers));
    table.history = history;
  }

  /** Gives up a storage's other keys, if the order is still good at the moment when they go. */
  public void keepOnly(long storage, KeyRanges kept, BooleanSupplier stillGood) {
    TableLayers table = set.table(storage);
    if (!table.synced.stream().map(Layer::keys).allMatch(kept::contains)) {
      long now = set.now();
      table.keepsSurplusUntil = now + MergePolicy.consolidationDelay(now).toNanos();
    }
    shrink(storage, layer -> Stream.of(layer.within(kept)), stillGood);
  }

  /**
   * Cuts in two the layers that span a truncation. History keeps the truncated rows, and the later
   * ones can now be rewritten without them.
   */
  void splitAtFloor(ChangeLog log) {
    split(log.storage(), log.floor(), layer -> layer.header().oldest() <= log.floor());
  }

  /** Cuts the chosen layers in two at a version. Nothing changes unless the manifest is written. */
  private void split(long storage, long version, Predicate<Layer> chosen) {
    Predicate<Layer> spans =
        chosen.and(layer -> layer.from() < version && version < layer.through());
    Function<Layer, Stream<Layer>> halves =
        layer ->
            spans.test(layer)
                ? Stream.of(layer.cut(version, layer.through()), layer.cut(0, version))
                : Stream.of(layer);
    saving.lock();
    try {
      TableLayers table = set.table(storage);
      if (table.synced.stream().anyMatch(spans)) {
        List<Layer> next = set.withoutCovered(table.synced.stream().flatMap(halves).toList());
        save(table, next);
        List<Long> unused;
        synchronized (set) {
          unused = set.replace(table, next, table.inMemory);
        }
        unused.forEach(files::delete);
      }
    } finally {
      saving.unlock();
    }
  }

  /**
   * Gives up changes that no snapshot reads any more after a truncation. The span must end at a
   * floor of the storage, since a layer that reaches beyond it loses its beginning.
   */
  public void drop(VersionSpan span, BooleanSupplier stillGood) {
    // This frees room for the manifest. A file of a layer that is partly needed may go only after
    // a manifest has the layer in two, or a crash would leave all of it unsound.
    dropWholeLayers(span, stillGood);
    if (stillGood.getAsBoolean()) {
      split(span.storage(), span.through(), layer -> layer.from() >= span.from());
      dropWholeLayers(span, stillGood);
    }
  }

  /**
   * Gives up the layers that have no version outside the span. A storage that was created after the
   * span's end loses nothing, since each of its layers ends at one of its changes.
   */
  public void dropWholeLayers(VersionSpan span, BooleanSupplier stillGood) {
    set.table(span.storage()).changes.forget(span.from(), span.through());
    shrink(
        span.storage(),
        layer ->
            span.from() <= layer.from() && layer.through() <= span.through()
                ? Stream.empty()
                : Stream.of(layer),
        stillGood);
  }

  private void shrink(
      long storage, Function<Layer, Stream<Layer>> rest, BooleanSupplier stillGood) {
    UnaryOperator<List<Layer>> shrunk =
        layers -> set.withoutCovered(layers.stream().flatMap(rest).toList());
    saving.lock();
    try {
      TableLayers table = set.table(storage);
      List<Layer> before = table.synced;
      List<Long> unused = List.of();
      synchronized (set) {
        if (stillGood.getAsBoolean()) {
          unused = set.replace(table, shrunk.apply(table.synced), shrunk.apply(table.inMemory));
        }
      }
      // The files go first, since a full disk may have no room for the manifest until then.
      unused.forEach(files::delete);
      if (!table.synced.equals(before)) {
        save(table, table.synced);
      }
      set.removeIfEmpty(table);
    } finally {
      saving.unlock();
    }
  }

  /**
   * Reads the catalog's history, and cuts off the changes that it has given up, as pg_rewind does.
   */
  private void followHistory(long expectedVersion) {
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

  int timeline() {
    return history == null ? 0 : history.current();
  }
}
