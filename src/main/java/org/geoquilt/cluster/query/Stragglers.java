package org.geoquilt.cluster.query;

import java.time.Duration;

/**
 * Which attempts of a dispatch to hedge. Being long is not enough, since a large task is as large
 * on another replica: its worker must be silent, or lag behind the others. Lagging comes and goes
 * on a busy machine, so then it must also be all that the query is still waiting for.
 *
 * @param healthyAreDone whether no attempt is running on a healthy worker
 * @param slowestAcceptedNanos how long the slowest attempt that has completed took
 */
record Stragglers(Outlook outlook, boolean healthyAreDone, long slowestAcceptedNanos) {
  /** The last few attempts are at most one for so many that have completed. */
  private static final int FEW = 16;

  private static final long SILENT_GRACE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LAGGING_GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Whether one of the last few attempts does nothing. Its worker may look well from here, and yet
   * be waiting for peers that it alone cannot reach.
   */
  boolean isStuck(long quietNanos, int running, int completed) {
    return running * FEW <= completed
        && quietNanos > LAGGING_GRACE_NANOS + 2 * slowestAcceptedNanos;
  }

  boolean includes(String worker, long elapsedNanos) {
    if (!outlook.usable().contains(worker)) {
      return elapsedNanos > SILENT_GRACE_NANOS;
    }
    return outlook.lagging().contains(worker)
        && healthyAreDone
        && elapsedNanos > LAGGING_GRACE_NANOS + 2 * slowestAcceptedNanos;
  }
}
