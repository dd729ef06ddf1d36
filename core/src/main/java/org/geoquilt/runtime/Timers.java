package org.geoquilt.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Delayed actions, such as hanging up on a client. No action waits for another, nor for the common
 * pool, which has a single thread on two cores. So an action may block.
 */
public final class Timers {
  /** These are platform threads, since virtual ones wait while queries fill their carriers. */
  private static final Executor ACTIONS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("timed-action").factory());

  private static final ScheduledThreadPoolExecutor CLOCK =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name("timers").factory());

  static {
    CLOCK.setRemoveOnCancelPolicy(true);
  }

  private Timers() {}

  /** Starts the action after the delay, unless the result has been cancelled by then. */
  public static Future<?> after(Duration delay, Runnable action) {
    return CLOCK.schedule(
        () -> ACTIONS.execute(action), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
  }
}
