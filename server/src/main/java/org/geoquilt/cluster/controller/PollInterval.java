package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Paces a job that asks every worker: every few seconds, and less often in a large cluster. */
final class PollInterval {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration PERIOD_PER_WORKER = Duration.ofMillis(20);

  private final LongSupplier nanos;
  private long dueAt;

  PollInterval(LongSupplier nanos) {
    this.nanos = nanos;
    dueAt = nanos.getAsLong();
  }

  /** If it is, the next period starts now. */
  boolean isDue(int workers) {
    long now = nanos.getAsLong();
    if (now - dueAt < 0) {
      return false;
    }
    dueAt = now + PERIOD.plus(PERIOD_PER_WORKER.multipliedBy(workers)).toNanos();
    return true;
  }
}
