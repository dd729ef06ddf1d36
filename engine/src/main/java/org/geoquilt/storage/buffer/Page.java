package org.geoquilt.storage.buffer;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * A page that is read optimistically: one stay in memory of a block that has passed its checksum.
 *
 * <p>Nobody pins a page. A reader reads first, and then asks {@link #wasPresent}; if not, the
 * memory may have held another block, and it must read again from a new page. So reading takes no
 * lock, and a task that waits holds on to nothing.
 */
public final class Page {
  public final MemorySegment bytes;

  private volatile boolean evicted;

  /** Only a hint for eviction, so threads may race on it. */
  private boolean used;

  public Page(MemorySegment bytes) {
    this.bytes = bytes;
  }

  public boolean isEvicted() {
    return evicted;
  }

  /** Whether all that this thread has read from the bytes so far was the block's. */
  public boolean wasPresent() {
    VarHandle.acquireFence();
    if (!used) {
      used = true;
    }
    return !evicted;
  }

  /** Whether it has been read since this was last asked. */
  boolean takeUse() {
    boolean was = used;
    used = false;
    return was;
  }

  /** Gives up the memory, which may be overwritten once this returns. */
  MemorySegment evict() {
    evicted = true;
    VarHandle.fullFence();
    return bytes;
  }
}
