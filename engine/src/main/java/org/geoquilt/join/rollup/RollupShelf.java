package org.geoquilt.join.rollup;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.CacheFiles;

/**
 * The {@link LastingRollups} of one segment by their names, where tasks and {@link StoredRollups}
 * meet. It is outside the cache, so that no eviction makes a worker forget its files, and it keeps
 * no rollup on the heap. Thread-safe; a race costs one build or one write.
 */
final class RollupShelf {
  private static final Map<Object, RollupShelf> ALL = new MapMaker().weakKeys().makeMap();

  /** The place of one rollup and of its extensions, which all have the same shapes' numbers. */
  static final class Slot {
    final List<Object> lineages;
    final int pivotColumn;

    /** Under which the cache has the rollup. It is null while there is only a file. */
    volatile RollupKey key;

    volatile Reference<Rollup> latest = new WeakReference<>(null);

    /** The one that the file was made of. */
    volatile Reference<Rollup> written = latest;

    /** It is null unless the rollup has a file. */
    volatile File file;

    /** Whether a task has read it since {@link StoredRollups} last looked. */
    volatile boolean isUsed;

    // These belong to StoredRollups, and count its rounds.
    int busyRounds;
    int idleRounds;
    int roundsSinceWrite;

    Slot(RollupKey key, List<Object> lineages, int pivotColumn) {
      this.key = key;
      this.lineages = lineages;
      this.pivotColumn = pivotColumn;
    }

    void noteUse(Rollup rollup) {
      if (!latest.refersTo(rollup)) {
        latest = new WeakReference<>(rollup);
      }
      isUsed = true;
    }

    /** Gives up a rollup that has gone out of date, and its file. */
    void clear() {
      latest = new WeakReference<>(null);
      file = null;
    }
  }

  record File(CacheFiles directory, String name) {}

  /** Each name begins with the digest of the rollup's plan, and a hyphen. */
  final NavigableMap<String, Slot> slots = new ConcurrentSkipListMap<>();

  static RollupShelf of(Segment segment, DerivedDataCache cache) {
    return ALL.computeIfAbsent(cache.identity(segment), _ -> new RollupShelf());
  }

  /** Returns the slots of one plan by their names. */
  Map<String, Slot> slotsOf(HashCode plan) {
    return slots.isEmpty() ? Map.of() : slots.subMap(plan + "-", plan + ".");
  }

  /** Whether any rollup of a plan has a file. */
  boolean hasFileOf(HashCode plan) {
    return slotsOf(plan).values().stream().anyMatch(slot -> slot.file != null);
  }

  /** Adds the slot of a new rollup, which takes over any file of the same name. */
  void put(String name, Slot slot, Rollup rollup) {
    Slot earlier = slots.get(name);
    slot.file = earlier == null ? null : earlier.file;
    slot.noteUse(rollup);
    slot.written = slot.latest;
    slots.put(name, slot);
  }

  /** Notes a file that an earlier process has left. */
  void addFile(String name, File file) {
    slots.computeIfAbsent(name, _ -> new Slot(null, List.of(), RollupPlan.NONE)).file = file;
  }
}
