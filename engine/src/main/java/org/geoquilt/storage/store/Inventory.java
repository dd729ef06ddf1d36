package org.geoquilt.storage.store;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.LayerReport;

/**
 * What one disk holds, synced and not known to be corrupt.
 *
 * @param incarnation of the disk: a new one is drawn whenever the worker starts on it
 * @param coverage for each part of a load, the union of its segments' coverage
 * @param damaged the files that it has set aside, by name, each with its part
 * @param freeBytes what may still be written to it
 */
public record Inventory(
    long incarnation,
    long bytes,
    Map<Long, KeyRanges> coverage,
    Map<String, Long> damaged,
    LayerReport layers,
    long freeBytes) {
  public Inventory {
    coverage = Map.copyOf(coverage);
    damaged = Map.copyOf(damaged);
  }

  /** Of a disk that has no layers. */
  public Inventory(long incarnation, long bytes, Map<Long, KeyRanges> coverage) {
    this(incarnation, bytes, coverage, Map.of(), LayerReport.NONE, 0);
  }

  /** The keys of a part's footprint at which this disk has no segment of it. */
  public KeyRanges lacking(long part, KeyRanges footprint) {
    return footprint.minus(coverage.getOrDefault(part, KeyRanges.NONE));
  }

  /** The keys at which this disk can answer for a log that is not abridged. */
  public KeyRanges held(ChangeLog log) {
    return map(log).snapshot().held();
  }

  /** Whether this disk has a layer or a part of a log at any of these keys. */
  public boolean hasAny(ChangeLog log, KeyRanges keys) {
    return log.withAttached()
            .flatMap(each -> layers.of(each.storage()).stream())
            .anyMatch(layer -> layer.keys().intersects(keys))
        || Stream.concat(log.pending().stream(), log.listedParts())
            .anyMatch(part -> coverage.getOrDefault(part.id(), KeyRanges.NONE).intersects(keys));
  }

  /** Those of the keys at which some of a log's changes are in no synced layer. */
  public KeyRanges unlayered(ChangeLog log, KeyRanges keys) {
    return map(log).unlayered(keys);
  }

  /** Returns the keys at which one disk could answer for a log if it had all that these have. */
  public static KeyRanges heldTogether(Collection<Inventory> disks, ChangeLog log) {
    return map(
            log,
            storage -> disks.stream().flatMap(disk -> disk.layers.of(storage).stream()).toList(),
            part ->
                disks.stream()
                    .map(disk -> disk.coverageOf(part))
                    .reduce(KeyRanges.NONE, KeyRanges::union))
        .snapshot()
        .held();
  }

  private KeyRanges coverageOf(PartRef part) {
    return coverage.getOrDefault(part.id(), KeyRanges.NONE);
  }

  private LayerMap map(ChangeLog log) {
    return map(log, layers::of, this::coverageOf);
  }

  private static LayerMap map(
      ChangeLog log, LongFunction<List<Layer>> layers, Function<PartRef, KeyRanges> coverage) {
    return new LayerMap(
        log,
        new LayerMap.Holdings() {
          @Override
          public List<Layer> layers(long storage) {
            return layers.apply(storage);
          }

          @Override
          public KeyRanges coverage(PartRef part) {
            return coverage.apply(part);
          }
        });
  }
}
