package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * A duty cycle: called often by work that nobody waits for, it lets that work run for a third of
 * the time while queries want the cores, and for all of it otherwise. For one thread.
 */
final class BackgroundThrottle implements Runnable {
  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();

  private final BooleanSupplier coresAreBusy;
  private long sliceStart = System.nanoTime();

  BackgroundThrottle(BooleanSupplier coresAreBusy) {
    this.coresAreBusy = coresAreBusy;
  }

  @Override
  public void run() {
    if (System.nanoTime() - sliceStart >= SLICE_NANOS) {
      if (coresAreBusy.getAsBoolean()) {
        LockSupport.parkNanos(2 * SLICE_NANOS);
      }
      sliceStart = System.nanoTime();
    }
  }
}
