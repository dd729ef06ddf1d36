package org.geoquilt.storage.disk;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds a disk that answers, but crawls: it is busy at every tick, and completes next to nothing
 * between them. Any thread may count transfers, and one ticks.
 */
final class TransferPace {
  /** That is at most 2 MiB a second. */
  private static final int LEAST_A_TICK = 4;

  private static final int TICKS_OF_EVIDENCE = 12;

  /** A disk that is avoided has nothing to be slow at, so the verdict lasts. */
  private static final int TICKS_OF_VERDICT = 40;

  private final AtomicInteger inProgress = new AtomicInteger();
  private final AtomicInteger completed = new AtomicInteger();
  private int slowTicks;
  private volatile int verdictTicksLeft;

  void begin() {
    inProgress.incrementAndGet();
  }

  void end() {
    inProgress.decrementAndGet();
    completed.incrementAndGet();
  }

  /** A stall is judged by itself, and forgiven as soon as it ends. */
  void tick(boolean stalled) {
    boolean slow = completed.getAndSet(0) < LEAST_A_TICK && inProgress.get() > 0 && !stalled;
    slowTicks = slow ? slowTicks + 1 : 0;
    int left = Math.max(0, verdictTicksLeft - 1);
    verdictTicksLeft = slowTicks >= TICKS_OF_EVIDENCE ? TICKS_OF_VERDICT : left;
  }

  boolean crawls() {
    return verdictTicksLeft > 0;
  }
}
