package org.geoquilt.storage.layer;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.geometry.KeyRanges;

/**
 * What a worker tells the controller of its layers.
 *
 * @param synced for each storage that it knows of, the sound keys and the versions of its synced
 *     layers. Their pieces are left out
 * @param unsound for each storage that has any, the keys at which a layer has lost a file
 * @param usedParts the parts of loads that its layers have rows in
 * @param horizons for each storage, the horizon of its last checkpoint
 * @param shortOfSpace whether its disk is so full that history should give way
 */
public record LayerReport(
    Map<Long, List<Layer>> synced,
    Map<Long, KeyRanges> unsound,
    Set<Long> usedParts,
    Map<Long, VersionHorizon> horizons,
    boolean shortOfSpace) {
  public static final LayerReport NONE =
      new LayerReport(Map.of(), Map.of(), Set.of(), Map.of(), false);

  public LayerReport {
    synced = Map.copyOf(synced);
    unsound = Map.copyOf(unsound);
    usedParts = Set.copyOf(usedParts);
    horizons = Map.copyOf(horizons);
  }

  public List<Layer> of(long storage) {
    return synced.getOrDefault(storage, List.of());
  }

  /** Whether any layer of a storage, sound or not, has other keys than these. */
  public boolean exceeds(long storage, KeyRanges keys) {
    return !keys.contains(unsound.getOrDefault(storage, KeyRanges.NONE))
        || of(storage).stream().anyMatch(layer -> !keys.contains(layer.keys()));
  }

  /** The keys at which the synced layers have this change. */
  public KeyRanges keysOf(long storage, long version) {
    return of(storage).stream()
        .filter(layer -> layer.header().includes(version))
        .map(Layer::keys)
        .reduce(KeyRanges.NONE, KeyRanges::union);
  }
}
