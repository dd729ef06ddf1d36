package org.geoquilt.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Finds that this process crawls, as it does when it swaps or collects garbage without end. Between
 * its pauses it would answer a load balancer, and so keep clients that wait for seconds.
 *
 * <p>After each long pause it is not ready for a third as long. So a process that is stopped three
 * quarters of the time is never ready, and one pause costs little more than itself. Thread-safe.
 */
final class PauseDetector {
  static final Duration TICK = Duration.ofMillis(100);

  /** A shorter gap between two ticks is no pause. */
  private static final Duration LEAST_PAUSE = Duration.ofMillis(500);

  private static final Duration LONGEST_DOUBT = Duration.ofSeconds(1);

  private final LongSupplier nanos;
  private boolean isTicking;
  private long lastTick;
  private long doubtedUntil;

  PauseDetector(LongSupplier nanos) {
    this.nanos = nanos;
    doubtedUntil = nanos.getAsLong();
  }

  /** Nothing counts as a pause until this has first been called. */
  synchronized void tick() {
    long now = nanos.getAsLong();
    if (isTicking && now - lastTick >= LEAST_PAUSE.toNanos()) {
      doubtedUntil = now + Math.min((now - lastTick) / 3, LONGEST_DOUBT.toNanos());
    }
    isTicking = true;
    lastTick = now;
  }

  synchronized Optional<String> whyNotReady() {
    if (isTicking) {
      // A question that waited out the pause may be answered before the next tick.
      tick();
    }
    return Optional.of("it has just been stopped, and may be short of memory or processors")
        .filter(_ -> nanos.getAsLong() - doubtedUntil < 0);
  }
}
