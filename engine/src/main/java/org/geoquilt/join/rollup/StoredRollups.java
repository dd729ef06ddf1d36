package org.geoquilt.join.rollup;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.join.index.StoredIndexes;
import org.geoquilt.join.rollup.RollupShelf.Slot;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.format.SegmentFile;

/**
 * Keeps the rollups that stay in use in files, so that the first task after a restart or an
 * eviction reads one instead of scanning. A file is named by the contents of its segment and by all
 * else that the rollup depends on, so a stale one is merely never asked for. Time is counted in
 * <em>rounds</em>, which are the calls of {@link #save}, about four a minute. Thread-safe. See
 * journal/lasting-rollups.md.
 */
public final class StoredRollups {
  /** A rollup that a feed soon outdates is not worth a file. */
  private static final int ROUNDS_BEFORE_WRITE = 2;

  /** A task brings an older file up to date, at a cost that grows with the changes since. */
  private static final int ROUNDS_BEFORE_REWRITE = 40;

  /** This also limits how long totals stay on the disk after a side's table has been dropped. */
  static final int MOST_IDLE_ROUNDS = 240;

  private static final int IDLE_ROUNDS_WHEN_FULL = 8;
  private static final int MOST_FILES = 2048;

  /** The files may take one of so many parts of the segments' bytes. */
  private static final int SEGMENTS_TO_FILES = 4;

  private final CacheFiles files;
  private final DerivedDataCache cache;

  public StoredRollups(CacheFiles files, DerivedDataCache cache) {
    this.files = files;
    this.cache = cache;
  }

  /** Tells the tasks which files an earlier process has left. It reads none of them. */
  public synchronized void load(List<SegmentFile> segments) {
    Map<String, Segment> strata = StoredIndexes.byFingerprint(segments);
    for (String name : files.names()) {
      String[] parts = name.split("-", 2);
      if (parts.length == 2 && strata.containsKey(parts[0]) && !name.contains(".")) {
        RollupShelf.of(strata.get(parts[0]), cache)
            .addFile(parts[1], new RollupShelf.File(files, name));
      }
    }
  }

  /**
   * Writes the rollups that are due, and deletes the files that are idle or of other segments. It
   * deletes them all if the disk is nearly full.
   *
   * @param segments all that the worker has; the caller keeps them open
   * @param mayWrite false while the tasks may be made-up ones
   */
  public synchronized void save(List<SegmentFile> segments, boolean mayWrite) {
    boolean isShortOfRoom = files.isShortOfRoom();
    long stored = segments.stream().mapToLong(file -> file.blocks().bodyBytes()).sum();
    Round round = new Round(stored / SEGMENTS_TO_FILES, mayWrite && !isShortOfRoom, isShortOfRoom);
    StoredIndexes.byFingerprint(segments)
        .forEach(
            (fingerprint, segment) -> {
              Map<String, Slot> slots = RollupShelf.of(segment, cache).slots;
              slots.forEach(
                  (name, slot) -> {
                    if (!round.keeps(slot, fingerprint + "-" + name)) {
                      slots.remove(name, slot);
                    }
                  });
            });
    files.names().stream().filter(name -> !round.kept.contains(name)).forEach(files::delete);
  }

  private final class Round {
    final Set<String> kept = new HashSet<>();
    private final boolean mayWrite;
    private final int mostIdleRounds;
    private long bytesLeft;
    private int filesLeft = MOST_FILES - files.names().size();

    Round(long mostBytes, boolean mayWrite, boolean keepsNoFile) {
      this.mayWrite = mayWrite;
      bytesLeft = mostBytes - files.bytes();
      mostIdleRounds = keepsNoFile ? -1 : hasRoom() ? MOST_IDLE_ROUNDS : IDLE_ROUNDS_WHEN_FULL;
    }

    private boolean hasRoom() {
      return bytesLeft > 0 && filesLeft > 0;
    }

    /** Writes or gives up a slot's file if that is due, and says whether the slot is to stay. */
    boolean keeps(Slot slot, String name) {
      boolean isUsed = slot.isUsed;
      slot.isUsed = false;
      slot.busyRounds += isUsed && mayWrite ? 1 : 0;
      slot.idleRounds = isUsed ? 0 : slot.idleRounds + 1;
      slot.roundsSinceWrite++;
      Rollup rollup = slot.latest.get();
      boolean isDue =
          slot.file == null
              ? slot.busyRounds >= ROUNDS_BEFORE_WRITE
              : slot.roundsSinceWrite >= ROUNDS_BEFORE_REWRITE && !slot.written.refersTo(rollup);
      if (slot.idleRounds > mostIdleRounds) {
        slot.file = null;
      } else if (isUsed && isDue && rollup != null && mayWrite && hasRoom()) {
        write(slot, rollup, name);
      }
      if (slot.file != null) {
        kept.add(name);
      }
      return slot.file != null || rollup != null;
    }

    private void write(Slot slot, Rollup rollup, String name) {
      ShapeNumbers numbers = slot.key.numbers().get();
      if (numbers == null) {
        return;
      }
      byte[] bytes = RollupFormat.encode(rollup, slot.pivotColumn, numbers);
      if (files.writeBytes(name, bytes)) {
        slot.file = new RollupShelf.File(files, name);
        slot.written = slot.latest;
        slot.roundsSinceWrite = 0;
        bytesLeft -= bytes.length;
        filesLeft--;
      }
    }
  }
}
