package org.geoquilt.storage.layer;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartRef;

/**
 * Chooses the layers of one disk that answer for a table at one snapshot.
 *
 * <p>Layers overlap, because replicas merge differently and copy from each other. The choice goes
 * back from the snapshot, and where two layers overlap it leaves out the newest versions of the
 * older one. It leaves out the oldest versions of a layer only if that has dropped no row which a
 * later version deleted. Otherwise the row would come back to life from an older layer.
 */
public final class LayerMap {
  /** What one disk has. */
  public interface Holdings {
    /** The storage's layers, at the keys where their files are sound, the newest first. */
    List<Layer> layers(long storage);

    /** The keys that the disk's segments of a part cover. */
    KeyRanges coverage(PartRef part);

    /** A change that a log does not list, if it is known nonetheless. */
    default Optional<Change> change(long storage, long version) {
      return Optional.empty();
    }
  }

  /**
   * The changes of an interval, each exactly once for every key that is held.
   *
   * @param held the keys at which no change is missing
   * @param slices the layers, cut to the keys and versions for which they speak, the oldest first
   */
  public record Cover(KeyRanges held, List<Layer> slices) {
    static final Cover NOTHING = new Cover(KeyRanges.NONE, List.of());

    /** The slices as one layer, unless there are none. */
    public Optional<Layer> joined() {
      return slices.isEmpty() ? Optional.empty() : Optional.of(Layer.joining(slices));
    }

    public List<Piece> pieces() {
      return joined().map(Layer::pieces).orElse(List.of());
    }

    private static Cover of(KeyRanges held, List<Layer> slices) {
      return new Cover(
          held,
          slices.stream()
              .filter(slice -> slice.keys().intersects(held))
              .map(slice -> slice.within(held))
              .toList());
    }
  }

  /** Some keys at which no layer has the changes in (from, through]. */
  public record Gap(KeyRanges keys, long from, long through) {}

  private final ChangeLog log;
  private final Holdings disk;

  /** Those that reach furthest back come first, which gives the fewest slices. */
  private final List<Layer> layers;

  public LayerMap(ChangeLog log, Holdings disk) {
    this.log = log;
    this.disk = disk;
    layers =
        disk.layers(log.storage()).stream()
            .filter(layer -> layer.through() > log.floor() && layer.from() < log.version())
            .filter(layer -> layer.header().answers(log.version()))
            .filter(layer -> layer.header().answers(log.earliestRead()))
            .sorted(Comparator.comparingLong(layer -> Math.max(layer.from(), log.floor())))
            .toList();
  }

  /**
   * What a query reads, which is without the archives of rows that it does not see. The pending
   * parts count as the change after the last.
   */
  public Cover snapshot() {
    KeyRanges layered = layers.stream().map(Layer::keys).reduce(KeyRanges.NONE, KeyRanges::union);
    // It would be a waste to trace these back through all the listed changes.
    KeyRanges hopeless = log.baseFootprint().minus(layered);
    Cover committed = cover(log.footprint().minus(hopeless), log.floor(), log.version());
    KeyRanges held = committed.held.union(KeyRanges.ALL.minus(log.footprint()));
    long earliest = log.earliestRead();
    List<Layer> slices =
        committed.slices.stream()
            .map(slice -> slice.withoutDeletedBy(earliest))
            .map(slice -> earliest < log.version() ? slice.removalsAfter(earliest) : slice)
            .toList();
    if (log.pending().isEmpty()) {
      return new Cover(held, slices);
    }
    Layer own = layerOf(new Change(log.version(), log.version() + 1, log.pending(), List.of()));
    return Cover.of(
        held.intersection(own.keys()), Stream.concat(slices.stream(), Stream.of(own)).toList());
  }

  /** What a merge or a copy reads of the changes in (from, through]. */
  public Cover cover(KeyRanges keys, long from, long through) {
    List<Layer> slices = new ArrayList<>();
    // The keys that are still to be traced back, under the newest version that they lack.
    TreeMap<Long, KeyRanges> untraced = new TreeMap<>(Map.of(through, keys));
    while (!untraced.isEmpty() && untraced.lastKey() > from) {
      long needed = untraced.lastKey();
      for (Layer slice : slicesEndingAt(needed, untraced.remove(needed), from)) {
        slices.add(slice);
        untraced.merge(slice.from(), slice.keys(), KeyRanges::union);
      }
    }
    return Cover.of(untraced.getOrDefault(from, KeyRanges.NONE), slices.reversed());
  }

  private List<Layer> slicesEndingAt(long needed, KeyRanges keys, long from) {
    List<Layer> slices = new ArrayList<>();
    KeyRanges open = keys;
    for (Layer layer : layers) {
      if (layer.header().includes(needed)
          && mayBeginAt(layer, from)
          && open.intersects(layer.keys())) {
        slices.add(layer.within(open).cut(from, needed));
        open = open.minus(layer.keys());
      }
    }
    Layer logged = open.isEmpty() ? null : layerFromLog(needed).orElse(null);
    if (logged != null && open.intersects(logged.keys())) {
      slices.add(logged.within(open).cut(from, needed));
    }
    return slices;
  }

  private boolean mayBeginAt(Layer layer, long from) {
    return from <= Math.max(layer.from(), log.floor()) || layer.header().oldest() <= from;
  }

  /** The layer that follows from what the log says of a version, and from the parts on the disk. */
  private Optional<Layer> layerFromLog(long version) {
    if (version <= log.base()) {
      return Optional.of(
          Layer.blank(KeyRanges.ALL.minus(log.baseFootprint()), log.floor(), log.base()));
    }
    int listed = Collections.binarySearch(Lists.transform(log.changes(), Change::version), version);
    return (listed >= 0
            ? Optional.of(log.changes().get(listed))
            : disk.change(log.storage(), version))
        .map(this::layerOf);
  }

  private Layer layerOf(Change change) {
    List<Piece> pieces = new ArrayList<>();
    change.parts().forEach(part -> pieces.add(Piece.whole(part, change.version())));
    KeyRanges held = PartRef.held(change.parts(), disk::coverage);
    for (ChangeLog attached : change.attached()) {
      Cover rows = new LayerMap(attached, disk).snapshot();
      rows.pieces().forEach(piece -> pieces.add(piece.attachedAt(change.version())));
      held = held.intersection(rows.held);
    }
    return new Layer(KeyRanges.ALL, new LayerHeader(change.previous(), change.version(), 0), pieces)
        .within(held);
  }

  /** What the layers alone lack of the committed changes at some keys, the oldest first. */
  public List<Gap> gaps(KeyRanges keys) {
    List<Gap> gaps = new ArrayList<>();
    List<Layer> newestFirst =
        layers.stream().sorted(Comparator.comparingLong(Layer::through).reversed()).toList();
    TreeMap<Long, KeyRanges> untraced = new TreeMap<>(Map.of(log.version(), keys));
    while (!untraced.isEmpty() && untraced.lastKey() > log.floor()) {
      long needed = untraced.lastKey();
      KeyRanges open = untraced.remove(needed);
      Map<Long, KeyRanges> lackingAfter = new TreeMap<>();
      for (Layer layer : newestFirst) {
        if (layer.from() < needed
            && layer.through() > log.floor()
            && open.intersects(layer.keys())) {
          KeyRanges found = open.intersection(layer.keys());
          if (layer.through() < needed) {
            lackingAfter.merge(layer.through(), found, KeyRanges::union);
          }
          untraced.merge(layer.from(), found, KeyRanges::union);
          open = open.minus(found);
        }
      }
      if (!open.isEmpty()) {
        lackingAfter.put(log.floor(), open);
      }
      lackingAfter.forEach((from, lacking) -> gaps.add(new Gap(lacking, from, needed)));
    }
    return gaps.reversed();
  }

  /** Those of the keys at which the layers alone have a gap. */
  public KeyRanges unlayered(KeyRanges keys) {
    return gaps(keys).stream().map(Gap::keys).reduce(KeyRanges.NONE, KeyRanges::union);
  }

  /**
   * What this disk can give to another that has this gap: a layer that fills it at some of its
   * keys. The layer begins before the gap if it has dropped rows from there.
   */
  public Optional<Layer> filling(Gap gap) {
    return Stream.concat(
            Stream.of(gap.from), layers.stream().map(layer -> Math.max(layer.from(), log.floor())))
        .filter(from -> from <= gap.from)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .flatMap(from -> cover(gap.keys, from, gap.through).joined().stream())
        .findFirst();
  }

  /** Bisection: fills the longest beginning of a gap that this disk has at any of its keys. */
  Optional<Layer> fillingPrefix(Gap gap) {
    long[] ends =
        log.changes().stream()
            .mapToLong(Change::version)
            .filter(end -> gap.from < end && end <= gap.through)
            .toArray();
    Optional<Layer> longest = Optional.empty();
    for (int low = 0, high = ends.length; low < high; ) {
      int middle = (low + high) >>> 1;
      Optional<Layer> found = filling(new Gap(gap.keys, gap.from, ends[middle]));
      if (found.isPresent()) {
        longest = found;
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return longest;
  }
}
