package org.geoquilt.cluster.write;

import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.storage.disk.Volume;

/** The disk and the heap that one gateway's loads share for sorting. Thread-safe. */
final class SortSpace {
  /** Sorting a buffer takes about half as much again, and queries need the rest. */
  private static final long SHARED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** Smaller runs would be too many to merge, and larger ones fall out of the caches. */
  private static final long LEAST_BYTES = 1 << 20;

  private static final long MOST_BYTES = 1 << 25;

  private final Volume directory;
  private final AtomicInteger loads = new AtomicInteger();

  SortSpace(Volume directory) {
    this.directory = directory;
  }

  Volume directory() {
    return directory;
  }

  void enter() {
    loads.incrementAndGet();
  }

  void leave() {
    loads.decrementAndGet();
  }

  /** What a load that has entered may buffer now. */
  long heapBytes() {
    return Math.clamp(SHARED_BYTES / loads.get(), LEAST_BYTES, MOST_BYTES);
  }
}
