package org.geoquilt.cluster.worker;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Idle-time scheduling with a guaranteed share, for all of a worker's merges, copies and warm-ups
 * together. They have all the time that queries leave, and wait as soon as those want the cores. If
 * queries leave less than the share, they take the rest in slices. The share does not grow with the
 * number of jobs, so a worker from which twelve others copy still answers. Thread-safe. See
 * journal/cheap-moves.md.
 */
public final class BackgroundBudget {
  /** A job that rests so many times as long as it works gets a third of the time. */
  public static final int USUAL_RESTS = 2;

  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();

  /** Work beyond the share is held against it up to so much, since it may have had idle cores. */
  private static final long MOST_ADVANCE_NANOS = 3 * SLICE_NANOS;

  /** A job looks at the cores this often. A task takes about as long. */
  private static final long LOOK_NANOS = Duration.ofMillis(4).toNanos();

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /**
   * The clocks, in nanoseconds.
   *
   * @param cpu of the calling thread, or -1 if it has none
   */
  record Clocks(LongSupplier wall, LongSupplier cpu, LongConsumer sleep) {}

  private final BooleanSupplier coresAreBusy;
  private final int cores;
  private final Clocks clocks;

  /** The job that rests holds it, and so stops the others at their next look. */
  private final ReentrantLock turnstile = new ReentrantLock(true);

  /** The time for work that the rests have earned, less the work that has been done. */
  private long creditNanos = SLICE_NANOS;

  /** For a worker with so many cores. */
  public BackgroundBudget(BooleanSupplier coresAreBusy, int cores) {
    this(
        coresAreBusy,
        cores,
        new Clocks(System::nanoTime, THREADS::getCurrentThreadCpuTime, LockSupport::parkNanos));
  }

  BackgroundBudget(BooleanSupplier coresAreBusy, int cores, Clocks clocks) {
    this.coresAreBusy = coresAreBusy;
    this.cores = cores;
    this.clocks = clocks;
  }

  /** Returns what a job with the {@link #USUAL_RESTS} is to call often. */
  public Runnable throttle() {
    return throttle(() -> USUAL_RESTS);
  }

  /**
   * Returns what a job is to call often, on one thread.
   *
   * @param rests says how many times as long as it has worked the job is to rest, on busy cores.
   *     While that is 0, the job neither waits nor spends the budget
   */
  public Runnable throttle(IntSupplier rests) {
    return new Job(rests);
  }

  private final class Job implements Runnable {
    private static final long UNKNOWN = -1;

    private final IntSupplier rests;
    private long lastLook = clocks.wall.getAsLong();
    private long lastCpu = UNKNOWN;

    Job(IntSupplier rests) {
      this.rests = rests;
    }

    /** Time in which the job has waited for a core, a disk or a peer is not work. */
    @Override
    public void run() {
      long passed = clocks.wall.getAsLong() - lastLook;
      if (passed < LOOK_NANOS) {
        return;
      }
      long cpu = clocks.cpu.getAsLong();
      long worked = lastCpu == UNKNOWN ? LOOK_NANOS : cpu - lastCpu;
      lastCpu = cpu;
      int times = rests.getAsInt();
      if (times > 0) {
        pay(worked / cores, times);
      }
      lastLook = clocks.wall.getAsLong();
    }
  }

  private void pay(long worked, int rests) {
    turnstile.lock();
    try {
      creditNanos = Math.max(-MOST_ADVANCE_NANOS, creditNanos - worked);
      if (creditNanos <= 0) {
        rest(rests);
      }
    } finally {
      turnstile.unlock();
    }
  }

  /** Each look wakes the thread, so they become rarer the longer the cores stay busy. */
  private void rest(int rests) {
    long began = clocks.wall.getAsLong();
    long due = rests * (SLICE_NANOS - creditNanos);
    long rested = 0;
    while (rested < due && coresAreBusy.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
      clocks.sleep.accept(Math.min(due - rested, LOOK_NANOS + rested / 4));
      rested = clocks.wall.getAsLong() - began;
    }
    creditNanos += Math.min(rested, due) / rests;
  }
}
