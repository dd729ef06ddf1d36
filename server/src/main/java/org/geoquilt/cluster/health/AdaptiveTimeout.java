package org.geoquilt.cluster.health;

import java.time.Duration;
import java.util.stream.LongStream;

/**
 * A timeout that follows the median: how long a worker may take to give a sign of life. Like lag,
 * silence is judged against the median worker. When most are slow to answer, the machine or this
 * node is overloaded, and suspecting them would add hedges and new connections to that load.
 */
final class AdaptiveTimeout {
  static final Duration LEAST = Duration.ofMillis(200);
  static final Duration MOST = Duration.ofSeconds(8);

  private static final int TIMES_THE_MEDIAN = 4;

  /** Counted in, so that the only one or two that are being waited for do not set the standard. */
  private static final long[] PROMPT_ANSWERS = {0, 0};

  private AdaptiveTimeout() {}

  /** From how long each worker that was lately dealt with took to answer, or has taken so far. */
  static long nanos(LongStream delayNanos) {
    long[] delays = LongStream.concat(LongStream.of(PROMPT_ANSWERS), delayNanos).sorted().toArray();
    long median = delays[(delays.length - 1) / 2];
    return Math.clamp(TIMES_THE_MEDIAN * median, LEAST.toNanos(), MOST.toNanos());
  }
}
