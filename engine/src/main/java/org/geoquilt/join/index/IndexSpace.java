package org.geoquilt.join.index;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.ToLongFunction;

/**
 * The heap and the disk that {@link JoinIndex}es share. When either is full, one that has long been
 * idle makes room; one that is in use never does, so that they cannot evict each other in turn.
 */
final class IndexSpace {
  /** A fifth of the heap, and eight times the heap on disk. */
  static final IndexSpace COMMON =
      new IndexSpace(Runtime.getRuntime().maxMemory() / 5, Runtime.getRuntime().maxMemory() * 8);

  private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

  /** Reading a smaller block back costs about as much, so the last of the heap is kept for them. */
  private static final int SMALL_BLOCK_BYTES = 1024;

  private final long heapBytes;
  private final long diskBytes;
  private final Set<JoinIndex> indexes =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  IndexSpace(long heapBytes, long diskBytes) {
    this.heapBytes = heapBytes;
    this.diskBytes = diskBytes;
  }

  /** It counts until it is collected. */
  void add(JoinIndex index) {
    indexes.add(index);
  }

  /** Whether a block of this size may be kept on the heap. */
  boolean makeRoomOnHeap(int blockBytes) {
    long limit = blockBytes <= SMALL_BLOCK_BYTES ? heapBytes : heapBytes / 10 * 9;
    return makeRoom(JoinIndex::heapBytes, limit);
  }

  boolean makeRoomOnDisk() {
    return makeRoom(JoinIndex::diskBytes, diskBytes);
  }

  /** Whether an index may be built that no query has asked for. */
  boolean hasHeapToSpare() {
    return total(JoinIndex::heapBytes) < heapBytes / 2;
  }

  long total(ToLongFunction<JoinIndex> taken) {
    return new ArrayList<>(indexes).stream().mapToLong(taken).sum();
  }

  private boolean makeRoom(ToLongFunction<JoinIndex> taken, long limit) {
    if (total(taken) < limit) {
      return true;
    }
    List<JoinIndex> all = new ArrayList<>(indexes);
    long now = System.nanoTime();
    all.removeIf(index -> now - index.lastUsed() < IDLE_NANOS || taken.applyAsLong(index) == 0);
    all.stream()
        .max(Comparator.comparingLong(index -> now - index.lastUsed()))
        .ifPresent(JoinIndex::clear);
    return !all.isEmpty();
  }
}
