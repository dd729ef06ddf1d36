package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Idle-time scheduling with a guaranteed share: called often by work that nobody waits for, it lets
 * that work have all the time that queries leave, and makes it wait as soon as they want the cores.
 * If they leave less than its share, it takes the rest in slices. For one thread.
 */
public final class BackgroundThrottle implements Runnable {
  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();

  /** Work beyond its share is held against it up to so much, since a long step may have waited. */
  private static final long MOST_ADVANCE_NANOS = 3 * SLICE_NANOS;

  /** It looks at the cores this often. A task takes about as long. */
  private static final long LOOK_NANOS = Duration.ofMillis(4).toNanos();

  private final BooleanSupplier coresAreBusy;
  private final int rests;
  private final LongSupplier clock;
  private final LongConsumer sleep;
  private long lastLook;

  /** The time for work that its rests have earned, less the work that it has done. */
  private long creditNanos = SLICE_NANOS;

  /** For at least a third of the time. */
  public BackgroundThrottle(BooleanSupplier coresAreBusy) {
    this(coresAreBusy, 2);
  }

  /** It rests at most so many times as long as it works. */
  public BackgroundThrottle(BooleanSupplier coresAreBusy, int rests) {
    this(coresAreBusy, rests, System::nanoTime, LockSupport::parkNanos);
  }

  BackgroundThrottle(
      BooleanSupplier coresAreBusy, int rests, LongSupplier clock, LongConsumer sleep) {
    this.rests = rests;
    this.coresAreBusy = coresAreBusy;
    this.clock = clock;
    this.sleep = sleep;
    lastLook = clock.getAsLong();
  }

  @Override
  public void run() {
    long worked = clock.getAsLong() - lastLook;
    if (worked < LOOK_NANOS) {
      return;
    }
    creditNanos = Math.max(-MOST_ADVANCE_NANOS, creditNanos - worked);
    if (creditNanos <= 0) {
      rest();
    }
    lastLook = clock.getAsLong();
  }

  /** Each look wakes the thread, so they become rarer the longer the cores stay busy. */
  private void rest() {
    long began = clock.getAsLong();
    long due = rests * (SLICE_NANOS - creditNanos);
    long rested = 0;
    while (rested < due && coresAreBusy.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
      sleep.accept(Math.min(due - rested, LOOK_NANOS + rested / 4));
      rested = clock.getAsLong() - began;
    }
    creditNanos += Math.min(rested, due) / rests;
  }
}
