package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import org.geoquilt.storage.LayerHeader;

/**
 * The history of a catalog, as PostgreSQL's timelines record it. A catalog that comes back from old
 * disks gives the same versions to other changes. So whoever starts to commit draws a random
 * timeline, and a layer counts only if its last version was committed in the timeline that it
 * names.
 *
 * @param byFirstVersion each timeline, under the first version that was committed in it
 * @param latest the catalog's version when this was read. A later one may be of an unknown timeline
 */
public record Timelines(ImmutableSortedMap<Long, Long> byFirstVersion, long latest) {
  public Timelines {
    checkArgument(byFirstVersion.containsKey(0L), "no timeline has the first versions");
  }

  public static Timelines beginningWith(long timeline) {
    return new Timelines(ImmutableSortedMap.of(0L, timeline), 0);
  }

  /** The history after the last timeline has committed up to this version. */
  public Timelines advancedTo(long version) {
    return new Timelines(byFirstVersion, version);
  }

  /** The history in which this version and all later ones belong to a new timeline. */
  public Timelines forkedAt(long version, long timeline) {
    return new Timelines(
        ImmutableSortedMap.<Long, Long>naturalOrder()
            .putAll(byFirstVersion.headMap(version))
            .put(version, timeline)
            .buildOrThrow(),
        version - 1);
  }

  public long timelineOf(long version) {
    checkArgument(version <= latest, "the timeline of version %s is not known", version);
    return byFirstVersion.floorEntry(version).getValue();
  }

  /** Whether the layer's changes are all in this history. */
  public boolean includes(LayerHeader layer) {
    return layer.through() <= latest && timelineOf(layer.through()) == layer.timeline();
  }
}
