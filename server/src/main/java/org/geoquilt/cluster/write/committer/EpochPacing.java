package org.geoquilt.cluster.write.committer;

import java.time.Duration;

/**
 * Decides when the next epoch begins. Each epoch costs every worker a sync and every query a
 * segment, so a feed's loads are gathered for an {@link #INTERVAL}. But waiting is useless once all
 * the writers are waiting, and their number is taken to be the most loads that were recently at the
 * committer at once. So a lone writer never waits, and nor do a few that each wait for their
 * answers. An epoch that outlasts the interval does not hold up the next.
 */
final class EpochPacing {
  /** A steady feed makes about 18 epochs a second. */
  static final Duration INTERVAL = Duration.ofMillis(55);

  /** So many loads share an epoch's cost well enough. */
  static final int AMPLE_LOADS = 40;

  /** Further epochs would only lengthen the queues of workers that are already behind. */
  static final int MAX_IN_FLIGHT = 3;

  /** The number of writers is remembered for one or two such periods. */
  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  private long lastStart;
  private long periodStart;
  private int peak;
  private int previousPeak;

  /** All times are in nanoseconds. */
  EpochPacing(long now) {
    lastStart = now - INTERVAL.toNanos();
    periodStart = now;
  }

  /** Notes a load's arrival, after which so many are waiting or being committed. */
  void arrived(long now, int loads) {
    if (now - periodStart >= PERIOD_NANOS) {
      previousPeak = now - periodStart < 2 * PERIOD_NANOS ? peak : 0;
      peak = 0;
      periodStart = now;
    }
    peak = Math.max(peak, loads);
  }

  void started(long now) {
    lastStart = now;
  }

  /** Returns how much longer so many loads should wait, while so many epochs are in flight. */
  long delay(long now, int waiting, int inFlight) {
    if (inFlight >= MAX_IN_FLIGHT) {
      return INTERVAL.toNanos();
    }
    int writers = Math.max(peak, previousPeak);
    return inFlight == 0 && waiting >= Math.min(writers, AMPLE_LOADS)
        ? 0
        : Math.max(0, lastStart + INTERVAL.toNanos() - now);
  }
}
