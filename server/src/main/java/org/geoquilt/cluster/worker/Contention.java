package org.geoquilt.cluster.worker;

import java.time.Duration;

/**
 * An exponentially decaying count of the queries that found all cores taken by others. While it is
 * high, the cluster has a query for every core, and spreading each one wider only adds tasks. Not
 * thread-safe.
 */
final class Contention {
  private static final double MEMORY_NANOS = (double) Duration.ofSeconds(1).toNanos();

  /** Fewer queries a second than this either leave cores idle or are too long to mind a task. */
  private static final double HIGH = 4;

  private double count;
  private long updated;
  private long lastQuery;

  Contention(long now) {
    updated = now;
  }

  /** Counts a task from a gateway. The tasks of one query do not contend with each other. */
  void arrive(long query, boolean mustQueue, long now) {
    if (mustQueue && query != lastQuery) {
      count = decayed(now) + 1;
      updated = now;
    }
    lastQuery = query;
  }

  boolean isHigh(long now) {
    return decayed(now) > HIGH;
  }

  private double decayed(long now) {
    return count * Math.exp((updated - now) / MEMORY_NANOS);
  }
}
