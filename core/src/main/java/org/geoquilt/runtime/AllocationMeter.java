package org.geoquilt.runtime;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/**
 * Tells a scheduler which threads are <em>hungry</em>: they allocated much just before they gave
 * way, and may hold it all outside any budget while they wait. No guard can reach a thread that
 * waits, so a user's other work is held back while many do. For the thread that makes it.
 */
public final class AllocationMeter {
  /** So many of one user's may wait for each core, once the heap is filling. */
  private static final int MOST_HUNGRY_PER_CORE = 6;

  private static final long HUNGRY_BYTES = Runtime.getRuntime().maxMemory() / 256;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private long mark = THREADS.getCurrentThreadAllocatedBytes();

  /** Ends one step of the work, and says whether it was a hungry one. */
  public boolean endStep() {
    long before = mark;
    mark = THREADS.getCurrentThreadAllocatedBytes();
    return mark - before > HUNGRY_BYTES || Checkpoint.greedyBytes() > 0;
  }

  /** Whether a user with so many hungry threads waiting should start nothing more. */
  public static boolean areTooMany(int hungry, int cores) {
    return hungry >= MOST_HUNGRY_PER_CORE * cores && HeapGuard.isFilling();
  }
}
