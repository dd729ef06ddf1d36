package org.geoquilt.cluster.health;

import java.time.Duration;

/**
 * Slow start, as in a load balancer: a worker whose code and indexes are cold counts as many times
 * slower than it is, and that handicap fades. A worker is cold when a third of its rows are new to
 * its process, as after a restart, a move or a bulk load.
 *
 * <p>The handicap fades exponentially, so workers that became cold together stay equal, and one
 * that started a second later is only a tenth behind. It depends on time alone. If work warmed a
 * worker, the first to get ahead would draw all the work. Thread-safe.
 */
public final class SlowStart {
  static final long RAMP_NANOS = Duration.ofSeconds(30).toNanos();

  private static final double FIRST_HANDICAP = 16;
  private static final double NOTABLE_GROWTH = 1.5;

  /** With less than this, even cold code answers quickly. */
  public static final long LEAST_STORED_BYTES = 8 << 20;

  private long bytesAtStart;
  private long warmAt;
  private boolean held;

  /** Hears, every few seconds, how much the worker stores. */
  public synchronized void observe(long storedBytes, long now) {
    if (storedBytes >= LEAST_STORED_BYTES && storedBytes > NOTABLE_GROWTH * bytesAtStart) {
      bytesAtStart = storedBytes;
      warmAt = now + RAMP_NANOS;
    }
  }

  /** Until it is released, the worker counts as so cold that any mirror is preferred. */
  public synchronized void hold() {
    held = true;
  }

  /** Ends any hold. The handicap begins to fade now. */
  public synchronized void release(long now) {
    held = false;
    warmAt = now + RAMP_NANOS;
  }

  /** Whether a worker that reports so much remaining time is still {@linkplain #hold held}. */
  public static boolean isHeld(long remainingNanos) {
    return remainingNanos > RAMP_NANOS;
  }

  public boolean isMostlyOver(long now) {
    return remainingNanos(now) < RAMP_NANOS / 2;
  }

  public synchronized long remainingNanos(long now) {
    if (held) {
      return 3 * RAMP_NANOS;
    }
    return bytesAtStart == 0 ? 0 : Math.max(0, warmAt - now);
  }

  /** How many times slower a worker counts, with so much of its slow start left. */
  static double handicap(long remainingNanos) {
    return remainingNanos <= 0 ? 1 : Math.pow(FIRST_HANDICAP, (double) remainingNanos / RAMP_NANOS);
  }
}
