package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * A duty cycle: called often by work that nobody waits for, it lets that work run for a part of the
 * time while queries want the cores, and for all of it otherwise. For one thread.
 */
public final class BackgroundThrottle implements Runnable {
  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();

  /** A longer slice was probably spent waiting, and earns no longer rest. */
  private static final long LONGEST_SLICE_NANOS = 4 * SLICE_NANOS;

  private final BooleanSupplier coresAreBusy;
  private final int rests;
  private long sliceStart = System.nanoTime();

  /** For a third of the time. */
  public BackgroundThrottle(BooleanSupplier coresAreBusy) {
    this(coresAreBusy, 2);
  }

  /** With a rest so many times as long after each slice. */
  public BackgroundThrottle(BooleanSupplier coresAreBusy, int rests) {
    this.rests = rests;
    this.coresAreBusy = coresAreBusy;
  }

  @Override
  public void run() {
    long slice = System.nanoTime() - sliceStart;
    if (slice >= SLICE_NANOS) {
      if (coresAreBusy.getAsBoolean()) {
        LockSupport.parkNanos(rests * Math.min(slice, LONGEST_SLICE_NANOS));
      }
      sliceStart = System.nanoTime();
    }
  }
}
