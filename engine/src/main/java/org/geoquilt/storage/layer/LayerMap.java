package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.geoquilt.geometry.KeyRanges;

/**
 * The layers that one worker has of one table, and the choice of those that answer a snapshot.
 *
 * <p>Layers overlap, because replicas merge differently and copy each other's files. The choice
 * goes back from the snapshot, and where two layers overlap it leaves out the newest versions of
 * the older one. It never leaves out the oldest versions of the newer one: that layer may have
 * dropped a row together with its tombstone, and the row would come back to life from the older
 * layer.
 */
public final class LayerMap {
  /** The rows and tombstones of a layer that are present in these keys, up to this version. */
  public record Slice(Layer layer, KeyRanges keys, long newest) {}

  /**
   * The changes in (from, through], each exactly once for every key that is held.
   *
   * @param held the keys at which no change is missing. The slices lie within them
   */
  public record Cover(long from, long through, KeyRanges held, List<Slice> slices) {}

  /** Those that reach furthest back come first, which gives the fewest slices. */
  private final List<Layer> layers;

  /** Layers that are not known to be of the catalog's history are ignored. */
  public LayerMap(Collection<Layer> layers, Timelines timelines) {
    this.layers =
        layers.stream()
            .filter(layer -> timelines.includes(layer.header()))
            .sorted(Comparator.comparingLong(layer -> layer.header().from()))
            .toList();
  }

  /** What a query reads of a table whose last change in its snapshot has this version. */
  public Cover snapshot(KeyRanges keys, long version) {
    return cover(keys, 0, version);
  }

  /** What a merge reads. It finds the keys at which some layer begins exactly at {@code from}. */
  public Cover cover(KeyRanges keys, long from, long through) {
    checkArgument(from <= through, "no versions in (%s, %s]", from, through);
    List<Slice> slices = new ArrayList<>();
    // The keys that are still to be traced back, under the newest version that they lack.
    TreeMap<Long, KeyRanges> pending = new TreeMap<>(Map.of(through, keys));
    while (!pending.isEmpty() && pending.lastKey() > from) {
      long needed = pending.lastKey();
      KeyRanges open = pending.remove(needed);
      for (Layer layer : layers) {
        if (layer.header().from() >= from
            && layer.header().answers(needed, through)
            && open.intersects(layer.keys())) {
          KeyRanges found = open.intersection(layer.keys());
          slices.add(new Slice(layer, found, needed));
          pending.merge(layer.header().from(), found, KeyRanges::union);
          open = open.minus(found);
        }
      }
    }
    KeyRanges held = pending.getOrDefault(from, KeyRanges.NONE);
    return new Cover(from, through, held, within(slices, held));
  }

  private static List<Slice> within(List<Slice> slices, KeyRanges held) {
    return slices.stream()
        .filter(slice -> slice.keys.intersects(held))
        .map(slice -> new Slice(slice.layer, slice.keys.intersection(held), slice.newest))
        .toList();
  }
}
