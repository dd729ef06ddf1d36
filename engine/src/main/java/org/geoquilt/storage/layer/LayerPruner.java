package org.geoquilt.storage.layer;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;

/**
 * Takes from a worker's layers the keys that have moved away and the changes that were truncated or
 * dropped. It acts only on the controller's word; see journal/deleting-on-recorded-facts.md.
 * Thread-safe.
 */
public final class LayerPruner {
  private final LayerStore store;
  private final LayerSet set;
  private final LayerFiles files;

  LayerPruner(LayerStore store) {
    this.store = store;
    set = store.set;
    files = store.files;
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
    store.saving.lock();
    try {
      TableLayers table = set.table(storage);
      if (table.synced.stream().anyMatch(spans)) {
        List<Layer> next = set.withoutCovered(table.synced.stream().flatMap(halves).toList());
        store.save(table, next);
        List<Long> unused;
        synchronized (set) {
          unused = set.replace(table, next, table.inMemory);
        }
        unused.forEach(files::delete);
      }
    } finally {
      store.saving.unlock();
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
    store.saving.lock();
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
        store.save(table, table.synced);
      }
      set.removeIfEmpty(table);
    } finally {
      store.saving.unlock();
    }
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
}
