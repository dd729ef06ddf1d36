package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import org.geoquilt.cluster.health.ClusterHealth;

/**
 * Hedged requests: which attempts of a dispatch are <em>overdue</em>, and so are given to other
 * replicas as well. Being long is not enough, since a large task is as large elsewhere, and nor is
 * a queue, which routing evens out. The worker must be silent or cut from its peers, or else be far
 * behind and all that the query still waits for. An attempt that is only <em>late</em> is hedged as
 * far as the {@link HedgeBudget} allows.
 *
 * @param awaited how many workers have attempts running
 * @param healthyAreDone whether none of those is healthy
 * @param slowestAcceptedNanos how long the slowest attempt that has completed took
 */
record HedgingPolicy(
    ClusterHealth health,
    int awaited,
    boolean healthyAreDone,
    int completed,
    long slowestAcceptedNanos) {
  /** The last few workers are at most one for so many attempts that have completed. */
  private static final int FEW = 16;

  /** So many attempts, and three for each that still runs, show that a plan is not simply dear. */
  private static final int MANY = 8;

  private static final int COMPLETED_PER_STRAGGLER = 3;

  private static final long SILENT_GRACE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long LATE_GRACE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long STRAGGLER_GRACE_NANOS = Duration.ofMillis(10).toNanos();
  private static final long BEHIND_GRACE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LAST_RESORT_GRACE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Longer than a first packet to a peer may take in a large network. */
  private static final long MEMO_GRACE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Whether a worker has been silent for so long that its shuffle file is best made again. */
  static boolean isLost(ClusterHealth health, String worker, long quietNanos) {
    return !health.usable().contains(worker) && quietNanos > MEMO_GRACE_NANOS;
  }

  /** Whether so few workers are left that even a healthy one may be overdue. */
  static boolean areLastFew(int awaited, int completed) {
    return awaited * FEW <= completed;
  }

  /** A worker that looks well from here may yet be waiting for peers that it alone cannot reach. */
  boolean isOverdue(String worker, long elapsedNanos, long quietNanos) {
    if (!health.usable().contains(worker) || health.isolated().contains(worker)) {
      return elapsedNanos > SILENT_GRACE_NANOS;
    }
    long patience = BEHIND_GRACE_NANOS + 2 * slowestAcceptedNanos;
    return (healthyAreDone && elapsedNanos > patience)
        || (areLastFew(awaited, completed) && quietNanos > patience);
  }

  /** When an attempt is late, given the time within which most tasks of its kind complete. */
  static long lateAfterNanos(long usualNanos) {
    return usualNanos + Math.max(LATE_GRACE_NANOS, usualNanos / 2);
  }

  /** Whether the attempts that still run are the tail of a query with many. */
  static boolean areStragglers(int running, int completed) {
    return completed >= MANY && running * COMPLETED_PER_STRAGGLER <= completed;
  }

  /**
   * When one of those is late, if its cost is known. Among dozens of workers some one is nearly
   * always in a pause or a burst, and every wide query would wait for it.
   */
  static long stragglesAfterNanos(long usualNanos, double expectedMillis) {
    return usualNanos + STRAGGLER_GRACE_NANOS + (long) (2e6 * expectedMillis);
  }

  /** Whether even a replica that is not usable, as one with a full disk, had better be asked. */
  boolean needsLastResort(String worker, long quietNanos) {
    return !health.usable().contains(worker) && quietNanos > LAST_RESORT_GRACE_NANOS;
  }
}
