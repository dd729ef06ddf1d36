package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.geoquilt.geometry.KeyRanges;

/**
 * Lets a giver keep the rows that have moved away until it has copied and indexed the rims of its
 * new border. Until then its joins find those shapes in its own segments. Without the wait, all
 * three mirrors would lose them in the same second. Thread-safe. See journal/cheap-moves.md.
 */
final class TrimDelay {
  /** The rows take room, so they go after this time even if the rims have not come. */
  static final Duration LIMIT = Duration.ofMinutes(2);

  private final LongSupplier clock;
  private KeyRanges ready = KeyRanges.NONE;

  /** It is null while no order is waiting. */
  private KeyRanges wanted;

  private long waitingSince;

  TrimDelay(LongSupplier clock) {
    this.clock = clock;
  }

  /** Says whether a worker with these keys may give up the others now. If not, ask again later. */
  synchronized boolean allows(KeyRanges own) {
    if (own.isEmpty() || own.equals(ready)) {
      return true;
    }
    waitingSince = wanted == null ? clock.getAsLong() : waitingSince;
    wanted = own;
    return clock.getAsLong() - waitingSince >= LIMIT.toNanos();
  }

  /** Runs the preparation, if an order waits for it. One that fails is not repeated. */
  void prepare(Consumer<KeyRanges> preparation) {
    KeyRanges keys;
    synchronized (this) {
      keys = wanted;
    }
    if (keys != null) {
      try {
        preparation.accept(keys);
      } finally {
        finish(keys);
      }
    }
  }

  private synchronized void finish(KeyRanges keys) {
    ready = keys;
    wanted = keys.equals(wanted) ? null : wanted;
  }
}
