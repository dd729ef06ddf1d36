package org.geoquilt.cluster.write.load;

import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.cluster.write.search.SharedKeyProbes;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.write.RunHeap;

/**
 * What one gateway's loads share: the disk and the heap for sorting, and their probes for keys.
 * Thread-safe.
 */
public final class SortSpace implements RunHeap {
  /** Sorting a buffer takes about half as much again, and queries need the rest. */
  private static final long SHARED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** Smaller runs would be too many to merge, and larger ones fall out of the caches. */
  static final long LEAST_BYTES = 1 << 20;

  private static final long MOST_BYTES = 1 << 25;

  private static final long LARGEST_RUN_BYTES = 1 << 28;
  private static final int RUNS_BEFORE_GROWTH = 6;

  /** Sorting a row takes two to three times as long as adding it to a buffer. */
  private static final int MOST_SORTS_AT_ONCE = 3;

  /** In a larger part, each worker's rows fill whole blocks. */
  private static final long MOST_CACHED_BYTES = 1 << 30;

  private final Volume directory;
  private final AtomicInteger loads = new AtomicInteger();
  private final SharedKeyProbes keyProbes = new SharedKeyProbes();
  private long cachedBytes;

  public SortSpace(Volume directory) {
    this.directory = directory;
  }

  Volume directory() {
    return directory;
  }

  SharedKeyProbes keyProbes() {
    return keyProbes;
  }

  /**
   * Counts a load that needs more than {@link #LEAST_BYTES}. If the many small loads of a feed
   * counted too, a large one beside them would be left a small share of room that nobody uses.
   */
  void enter() {
    loads.incrementAndGet();
  }

  void leave() {
    loads.decrementAndGet();
  }

  /**
   * What a load that has entered may buffer now, after it has sorted so many bytes. Its runs grow
   * with it where there is room, so that they need not be merged twice.
   */
  long heapBytes(long sortedBytes) {
    long share = share();
    long grown = Math.min(sortedBytes / RUNS_BEFORE_GROWTH, Math.min(LARGEST_RUN_BYTES, share / 3));
    return Math.max(grown, Math.clamp(share, LEAST_BYTES, MOST_BYTES));
  }

  /** Returns how many buffers of this size a load may have sorted while it fills the next. */
  int sortsAtOnce(long bufferBytes) {
    return Math.clamp(share() / Math.max(MOST_BYTES, bufferBytes) - 1, 0, MOST_SORTS_AT_ONCE);
  }

  private synchronized long share() {
    return (SHARED_BYTES - cachedBytes) / Math.max(1, loads.get());
  }

  /** Grants room for sorted rows, if all of the part's fit in what is left of a load's share. */
  @Override
  public synchronized boolean tryTake(long bytes, long held) {
    boolean fits = held + bytes <= Math.min(share(), MOST_CACHED_BYTES);
    cachedBytes += fits ? bytes : 0;
    return fits;
  }

  @Override
  public synchronized void giveBack(long bytes) {
    cachedBytes -= bytes;
  }
}
