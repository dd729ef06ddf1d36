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

  private final BooleanSupplier coresAreBusy;
  private final int rests;
  private long sliceStart = System.nanoTime();

  /** For a third of the time. */
  BackgroundThrottle(BooleanSupplier coresAreBusy) {
    this(coresAreBusy, 2);
  }

  /** With a rest so many times as long after each slice. */
  public BackgroundThrottle(BooleanSupplier coresAreBusy, int rests) {
    this.rests = rests;
    this.coresAreBusy = coresAreBusy;
  }

  @Override
  public void run() {
    if (System.nanoTime() - sliceStart >= SLICE_NANOS) {
      if (coresAreBusy.getAsBoolean()) {
        LockSupport.parkNanos(rests * SLICE_NANOS);
      }
      sliceStart = System.nanoTime();
    }
  }
}
