package org.geoquilt.join.rollup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Map;
import org.geoquilt.join.rollup.RollupShelf.Slot;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.scan.Amortized;
import org.geoquilt.storage.Segment;

/**
 * Finds the rollups that the cache lacks under their keys. A key names the sides' segments, which
 * is quick. A <em>name</em> stands for their {@linkplain SideDigest rows}, and so is the same after
 * a merge, a move or a restart. For one task. See journal/lasting-rollups.md.
 */
record LastingRollups(
    RollupPlan plan, JoinedSegments joined, PivotShapes pivot, TaskContext context) {
  /** A number takes a byte or two in a file, and eight in each of three copies as it is decoded. */
  private static final int HEAP_BYTES_A_BYTE = 16;

  /** Gives an empty account the rollup of the same rows, if there is one in the cache or a file. */
  void recover(Amortized<Rollup> account, Segment segment, Chunk chunk, RollupKey key) {
    Map<String, Slot> slots = RollupShelf.of(segment, cache()).slotsOf(plan.digest);
    String name = slots.isEmpty() ? null : nameOf(segment, chunk, key);
    Slot slot = name == null ? null : slots.get(name);
    if (slot == null) {
      return;
    }
    Rollup kept = slot.latest.get();
    RollupKey former = slot.key;
    if (kept != null && former.numbers().equals(key.numbers())) {
      slot.key = key;
      cache().remove(segment, former);
      account.replace(kept, kept.heapBytes());
    } else if (slot.file != null) {
      // Reading a file costs less than one scan, so it has no price.
      account.pay(0, 0, () -> read(slot), Rollup::heapBytes);
      if (account.get() != null && account.get().hasCells()) {
        // If the rollup proves out of date, its slot is what gives up the file.
        noteUse(account, segment, chunk, key);
      }
    }
  }

  /** Returns null if the file is of no use, or if the task has no room for it just now. */
  private Rollup read(Slot slot) {
    RollupShelf.File file = slot.file;
    try (MemoryReservation memory = context.memory().reserve("a rollup")) {
      if (file == null
          || !memory.tryResize(HEAP_BYTES_A_BYTE * file.directory().bytesOf(file.name()))) {
        return null;
      }
      byte[] bytes = file.directory().readBytes(file.name()).orElse(null);
      if (bytes == null) {
        slot.file = null;
        return null;
      }
      return RollupFormat.decode(bytes, plan, pivot);
    }
  }

  /**
   * Notes that the task has read the account's rollup. That gets a slot if it is new, or if its
   * name has changed because a bulk load has handed its segments to other tables.
   */
  void noteUse(Amortized<Rollup> account, Segment segment, Chunk chunk, RollupKey key) {
    Rollup rollup = account.get();
    if (rollup.slot != null && rollup.slot.lineages.equals(joined.lineages)) {
      rollup.slot.noteUse(rollup);
      return;
    }
    String name = nameOf(segment, chunk, key);
    if (name != null) {
      Slot slot = new Slot(key, joined.lineages, plan.pivotColumn());
      Rollup shelved = rollup.in(slot);
      RollupShelf.of(segment, cache()).put(name, slot, shelved);
      account.replace(shelved, shelved.heapBytes());
    }
  }

  /** Returns null if the rollup is of shapes, or is too small to be worth a name. */
  private String nameOf(Segment segment, Chunk chunk, RollupKey key) {
    HashCode sides = segment.onlyPoints() ? joined.digestFor(segment, chunk.keys()) : null;
    return sides == null
        ? null
        : plan.digest
            + "-"
            + Hashing.sha256().hashUnencodedChars(sides + " " + key.generation() + key.rows());
  }

  private DerivedDataCache cache() {
    return context.memory().cache();
  }
}
