package org.geoquilt.metadata.zookeeper;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * Gives the transactions of one leader's term their times, in microseconds since 1970. Each is
 * later than the one before, also of earlier terms, unless the clock has been set back by more than
 * {@link #LEAST_SETBACK}. For one thread.
 */
public final class TransactionClock {
  /** Times wait for a clock that is behind them by no more than this. */
  public static final Duration LEAST_SETBACK = Duration.ofSeconds(5);

  /** ZooKeeper's own times are in milliseconds, and stay below this until the year 5138. */
  private static final long LEAST_MICROS = 100_000_000_000_000L;

  private final InstantSource clock;
  private long last;

  /** The next time follows the given one, which is that of an earlier term. */
  public TransactionClock(InstantSource clock, long lastMicros) {
    this.clock = clock;
    last = lastMicros;
  }

  public long next() {
    long now = Math.max(LEAST_MICROS, ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant()));
    last = isSetback(last, now) ? now : Math.max(now, last + 1);
    return last;
  }

  /** Whether the clock was set back between two transactions that have these times. */
  public static boolean isSetback(long earlierMicros, long laterMicros) {
    return earlierMicros - laterMicros > TimeUnit.MICROSECONDS.convert(LEAST_SETBACK);
  }

  /**
   * Reads a stored time. Earlier releases, and a ZooKeeper that runs elsewhere, give milliseconds.
   */
  static long micros(long stored) {
    return stored < LEAST_MICROS ? TimeUnit.MILLISECONDS.toMicros(stored) : stored;
  }
}
