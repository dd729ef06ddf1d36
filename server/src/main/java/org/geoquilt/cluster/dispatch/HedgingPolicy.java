package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import org.geoquilt.cluster.health.ClusterHealth;

/**
 * Hedged requests: which attempts of a dispatch to hedge. Being long is not enough, since a large
 * task is as large on another replica: its worker must be silent, or lag behind the others. Lagging
 * comes and goes on a busy machine, so then it must also be all that the query is still waiting
 * for. The last few of many attempts need no such cause, since hedging them all costs little.
 *
 * @param healthyAreDone whether no attempt is running on a healthy worker
 * @param slowestAcceptedNanos how long the slowest attempt that has completed took
 */
record HedgingPolicy(ClusterHealth health, boolean healthyAreDone, long slowestAcceptedNanos) {
  /** In place of the time that all but the last few attempts took, while more are running. */
  static final long NOT_YET = -1;

  /** The last few attempts are at most one for so many that have completed. */
  private static final int FEW = 16;

  /** Hedging more at once makes new stragglers of the replicas that take their keys. */
  private static final int LONGEST_TAIL = 6;

  private static final long SILENT_GRACE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LAGGING_GRACE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LAST_RESORT_GRACE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LATE_GRACE_NANOS = Duration.ofMillis(100).toNanos();

  /** Longer than a first packet to a peer may take in a large network. */
  private static final long MEMO_GRACE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Whether a worker has been silent for so long that its shuffle file is best made again. */
  static boolean isLost(ClusterHealth health, String worker, long quietNanos) {
    return !health.usable().contains(worker) && quietNanos > MEMO_GRACE_NANOS;
  }

  /** Whether the attempts that still run may be {@link #isLate late}. */
  static boolean areTail(int running, int completed) {
    return running <= LONGEST_TAIL && running * FEW <= completed;
  }

  /**
   * Whether one of the last few attempts is far behind the bulk of them, for whatever reason. Among
   * hundreds of workers some always are. The limit does not grow as further stragglers complete.
   *
   * @param bulkNanos how long the slowest of the others took
   */
  static boolean isLate(long quietNanos, long bulkNanos) {
    return bulkNanos != NOT_YET && quietNanos > LATE_GRACE_NANOS + 2 * bulkNanos;
  }

  /**
   * Whether one of the last few attempts, even a hedge, does nothing. Its worker may look well from
   * here, and yet be waiting for peers that it alone cannot reach.
   *
   * @param awaited how many workers have attempts running
   */
  boolean isStuck(long quietNanos, int awaited, int completed) {
    return awaited * FEW <= completed
        && quietNanos > LAGGING_GRACE_NANOS + 2 * slowestAcceptedNanos;
  }

  /** Whether an attempt does nothing on a worker that is only a last resort. */
  boolean isOverdue(String worker, long quietNanos) {
    return !health.usable().contains(worker) && quietNanos > LAST_RESORT_GRACE_NANOS;
  }

  boolean includes(String worker, long elapsedNanos) {
    if (!health.usable().contains(worker)) {
      return elapsedNanos > SILENT_GRACE_NANOS;
    }
    return health.lagging().contains(worker)
        && healthyAreDone
        && elapsedNanos > LAGGING_GRACE_NANOS + 2 * slowestAcceptedNanos;
  }
}
