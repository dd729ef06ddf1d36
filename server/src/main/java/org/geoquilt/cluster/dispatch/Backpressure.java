package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Backpressure by a budget of bytes: bounds what the attempts of one dispatch buffer ahead of their
 * reader. Past the limit they stop receiving, which stops their tasks. But rows are released only
 * by an attempt that completes, so when the reader has nothing left, one attempt is let through to
 * its end. Thread-safe.
 */
final class Backpressure {
  /** An attempt that was let through loses that right when its worker is this quiet. */
  private static final Duration QUIET_LIMIT = Duration.ofSeconds(1);

  private final long limitBytes;
  private long heldBytes;
  private boolean readerWaits;
  private Object favoured;
  private long favouredLastSeen;

  Backpressure(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized void hold(long bytes) {
    heldBytes += bytes;
  }

  synchronized void release(long bytes) {
    heldBytes -= bytes;
    notifyAll();
  }

  /** Waits until the attempt may receive more, or for a second after it was cancelled. */
  synchronized void awaitRoom(Object attempt, BooleanSupplier cancelled)
      throws InterruptedException {
    while (heldBytes > limitBytes && !letThrough(attempt) && !cancelled.getAsBoolean()) {
      wait(QUIET_LIMIT.toMillis());
    }
  }

  private boolean letThrough(Object attempt) {
    long now = System.nanoTime();
    boolean vacant = favoured == null || now - favouredLastSeen > QUIET_LIMIT.toNanos();
    if (attempt.equals(favoured) || (vacant && readerWaits)) {
      favoured = attempt;
      favouredLastSeen = now;
      return true;
    }
    return false;
  }

  synchronized void ended(Object attempt) {
    if (attempt.equals(favoured)) {
      favoured = null;
      notifyAll();
    }
  }

  synchronized void readerWaits(boolean waits) {
    readerWaits = waits;
    notifyAll();
  }
}
