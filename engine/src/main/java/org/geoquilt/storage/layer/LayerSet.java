package org.geoquilt.storage.layer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;

/**
 * The layers of all of a worker's tables as they are in memory, with a count of the uses of each
 * part. Its monitor is held while a table's lists are replaced, and never while a file is written.
 */
final class LayerSet {
  private static final int MOST_READS = 4;

  /** It grows with every change of the layers, or of the changes that are known. */
  final AtomicLong generation = new AtomicLong();

  private final LayerFiles files;
  private final LongSupplier nanos;
  private final Map<Long, TableLayers> tables = new ConcurrentSkipListMap<>();
  private final AtomicLong replacements = new AtomicLong();

  /** How many pieces of any layers name each part. */
  private final Multiset<Long> uses = HashMultiset.create();

  LayerSet(LayerFiles files, LongSupplier nanos) {
    this.files = files;
    this.nanos = nanos;
  }

  synchronized boolean uses(long part) {
    return uses.contains(part);
  }

  Optional<TableLayers> find(long storage) {
    return Optional.ofNullable(tables.get(storage));
  }

  synchronized void removeIfEmpty(TableLayers table) {
    if (layersOf(table, true).isEmpty() && table.changes.isEmpty()) {
      tables.remove(table.storage);
    }
  }

  LayerMap map(ChangeLog log, boolean withMemory) {
    return new LayerMap(
        log,
        new LayerMap.Holdings() {
          @Override
          public List<Layer> layers(long storage) {
            TableLayers table = tables.get(storage);
            return table == null ? List.of() : sound(layersOf(table, withMemory));
          }

          @Override
          public KeyRanges coverage(PartRef part) {
            return files.coverage(part);
          }

          @Override
          public Optional<Change> change(long storage, long version) {
            return Optional.ofNullable(tables.get(storage))
                .flatMap(table -> table.changes.at(version));
          }
        });
  }

  synchronized List<Layer> layersOf(TableLayers table, boolean withMemory) {
    return withMemory
        ? Stream.concat(table.synced.stream(), table.inMemory.stream()).toList()
        : table.synced;
  }

  private List<Layer> sound(List<Layer> layers) {
    return layers.stream()
        .map(layer -> layer.held(files::coverage))
        .filter(layer -> !layer.keys().isEmpty())
        .toList();
  }

  /** The parts of loads that any layer has rows in. */
  synchronized Set<Long> usedParts() {
    return uses.elementSet().stream()
        .filter(part -> !MergedParts.isMerged(part))
        .collect(Collectors.toSet());
  }

  /**
   * Takes from each layer the keys at which a sound one, the newer of two alike, has all it has.
   */
  List<Layer> withoutCovered(List<Layer> layers) {
    List<Layer> left = new ArrayList<>(layers);
    for (int at = 0; at < left.size(); at++) {
      Layer covering = left.get(at).held(files::coverage);
      for (int other = 0; other < left.size(); other++) {
        Layer layer = left.get(other);
        if (other != at && covering.header().includes(layer.header())) {
          left.set(other, layer.within(layer.keys().minus(covering.keys())));
        }
      }
    }
    List<Layer> sound = sound(left);
    left.replaceAll(layer -> withoutRepairedKeys(layer, sound));
    left.removeIf(layer -> layer.keys().isEmpty());
    return left;
  }

  /**
   * Takes from a layer the keys at which it has lost a file, and the sound layers together replace
   * it.
   */
  private Layer withoutRepairedKeys(Layer layer, List<Layer> sound) {
    KeyRanges repaired = layer.keys().minus(layer.held(files::coverage).keys());
    if (repaired.isEmpty()) {
      return layer;
    }
    // A gap would end at the layer's last version, or where another layer begins.
    for (long version :
        Iterables.concat(List.of(layer.through()), Lists.transform(sound, Layer::from))) {
      if (layer.header().includes(version)) {
        repaired =
            repaired.intersection(
                sound.stream()
                    .filter(other -> other.header().includes(version))
                    .map(Layer::keys)
                    .reduce(KeyRanges.NONE, KeyRanges::union));
      }
    }
    return layer.within(layer.keys().minus(repaired));
  }

  /** Returns the parts that nothing needs any more. */
  synchronized List<Long> replace(TableLayers table, List<Layer> synced, List<Layer> inMemory) {
    List<Piece> before = pieces(table);
    table.settled &= synced.equals(table.synced);
    table.synced = List.copyOf(synced);
    table.inMemory = List.copyOf(inMemory);
    pieces(table).forEach(piece -> uses.add(piece.part().id()));
    before.forEach(piece -> uses.remove(piece.part().id()));
    generation.incrementAndGet();
    replacements.incrementAndGet();
    return before.stream()
        .filter(piece -> isNeedless(table, piece.part(), piece.version()))
        .map(piece -> piece.part().id())
        .toList();
  }

  private List<Piece> pieces(TableLayers table) {
    return layersOf(table, true).stream().flatMap(layer -> layer.pieces().stream()).toList();
  }

  /**
   * Whether a part that came with this version can go. A load's part may be one of only two copies
   * at keys where this worker lacks an earlier change, so it stays until layers have all of it.
   */
  boolean isNeedless(TableLayers table, PartRef part, long version) {
    if (uses(part.id()) || MergedParts.isMerged(part.id())) {
      return !uses(part.id());
    }
    return sound(table.synced.stream().filter(layer -> layer.header().includes(version)).toList())
        .stream()
        .map(Layer::keys)
        .reduce(files.coverage(part), KeyRanges::minus)
        .isEmpty();
  }

  TableLayers table(long storage) {
    return tables.computeIfAbsent(storage, _ -> new TableLayers(storage, now()));
  }

  Collection<TableLayers> tables() {
    return tables.values();
  }

  long now() {
    return nanos.getAsLong();
  }

  /**
   * Reads the store again if a merge has come between, since that deletes files which the reader
   * may then take for missing. After a few attempts it accepts that.
   */
  <T> T consistently(Supplier<T> read) {
    for (int attempt = 1; ; attempt++) {
      long before = replacements.get();
      T result = read.get();
      if (replacements.get() == before || attempt == MOST_READS) {
        return result;
      }
    }
  }
}
