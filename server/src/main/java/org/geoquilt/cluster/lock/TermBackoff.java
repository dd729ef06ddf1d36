package org.geoquilt.cluster.lock;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Exponential backoff for a committer that answers but looks unfit. When all gateways are starved,
 * each one looks so, and every change throws away the epochs in flight. So each term that ends as
 * soon as it may is followed by a longer one. All times are in nanoseconds. For one thread.
 */
final class TermBackoff {
  private static final int MOST_TIMES_SHORTEST = 16;

  /** A term that lasted so many times its least length shows that the trouble is over. */
  private static final int SETTLED = 3;

  private final Duration shortest;
  private Duration least;
  private long began;

  TermBackoff(Duration shortest, long now) {
    this.shortest = shortest;
    least = shortest;
    began = now - shortest.multipliedBy(SETTLED).toNanos();
  }

  /** Returns how long the new committer keeps its role, unless it falls silent. */
  Duration afterChange(long now, boolean lastWasSilent) {
    if (now - began >= least.multipliedBy(SETTLED).toNanos()) {
      least = shortest;
    } else if (!lastWasSilent) {
      least = Comparators.min(least.multipliedBy(2), shortest.multipliedBy(MOST_TIMES_SHORTEST));
    }
    began = now;
    return least;
  }
}
