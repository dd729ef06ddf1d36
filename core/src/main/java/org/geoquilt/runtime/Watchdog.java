package org.geoquilt.runtime;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/**
 * The timer behind {@link Checkpoint#poll}: one thread for the process, which finds the
 * computations that have not passed their checkpoint for a while, and asks them to. It counts its
 * own ticks and not the time, so a pause of the whole process makes nobody late.
 */
final class Watchdog {
  /** At least one whole tick. */
  static final int OVERDUE_TICKS = 2;

  private static final Duration TICK = Duration.ofMillis(20);

  /** With nothing to watch for so long, it sleeps until there is. */
  private static final int IDLE_TICKS = 50;

  private static final int SLOTS = 1024;

  /** By a hash of the thread's id, so that the threads that are not meant lose next to nothing. */
  private static final AtomicIntegerArray OVERDUE = new AtomicIntegerArray(SLOTS);

  private static final Set<Computation> WATCHED = ConcurrentHashMap.newKeySet();
  private static final Thread THREAD = FailStop.startService("watchdog", Watchdog::run);

  private static volatile boolean asleep;

  private Watchdog() {}

  static void watch(Computation computation) {
    WATCHED.add(computation);
    if (asleep) {
      LockSupport.unpark(THREAD);
    }
  }

  static void forget(Computation computation) {
    WATCHED.remove(computation);
  }

  static boolean mayBeOverdue(Thread thread) {
    return OVERDUE.get(slotOf(thread)) != 0;
  }

  /** Lowers the flag after the last answer. One that is lowered too soon is raised a tick later. */
  static void answered(Thread thread) {
    OVERDUE.set(slotOf(thread), 0);
    for (Computation other : WATCHED) {
      if (mayBeOverdue(other.thread)) {
        return;
      }
    }
    Checkpoint.polling = false;
  }

  private static int slotOf(Thread thread) {
    return (int) thread.threadId() & (SLOTS - 1);
  }

  private static void run() {
    int idle = 0;
    while (true) {
      LockSupport.parkNanos(TICK.toNanos());
      try {
        tick();
      } catch (OutOfMemoryError _) {
        // It is needed most when the heap is full, so it tries again.
      }
      idle = WATCHED.isEmpty() ? idle + 1 : 0;
      if (idle >= IDLE_TICKS) {
        asleep = true;
        if (WATCHED.isEmpty()) {
          LockSupport.park();
        }
        asleep = false;
        idle = 0;
      }
    }
  }

  private static void tick() {
    int most = 0;
    for (Computation computation : WATCHED) {
      int ticks = computation.tick();
      most = Math.max(most, ticks);
      if (ticks >= OVERDUE_TICKS) {
        OVERDUE.set(slotOf(computation.thread), 1);
      }
    }
    Checkpoint.polling = most >= OVERDUE_TICKS;
  }
}
