package org.geoquilt.cluster.health;

import java.time.Duration;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * One node's dealings with one worker. Times are on {@link System#nanoTime}'s scale. A method that
 * brings news returns whether the worker became suspect by it, or ceased to be. Thread-safe.
 */
final class PeerState {
  /** It is asked after this long, and after twice as long each time that it was only busy. */
  private static final long LEAST_QUIET_NANOS = Duration.ofMillis(300).toNanos();

  private static final long MOST_QUIET_NANOS = Duration.ofMillis(1500).toNanos();

  /** What a worker said longer ago than this no longer counts. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  private long lastContact;
  private long quietNanos = LEAST_QUIET_NANOS;
  private boolean beingAsked;
  private long askedAt;
  private long answerNanos;
  private WorkerLoad load;
  private double sentSinceLoad;
  private boolean suspect;
  private long lastTrusted;

  PeerState(long now) {
    lastContact = now;
    askedAt = now;
    lastTrusted = now;
  }

  /** Whether it is time to ask for a sign of life. If so, {@link #endAsking} must follow. */
  synchronized boolean beginAsking(long now) {
    if (beingAsked || now - lastContact <= quietNanos) {
      return false;
    }
    beingAsked = true;
    askedAt = now;
    return true;
  }

  synchronized void endAsking() {
    beingAsked = false;
  }

  synchronized boolean answered(WorkerLoad latest, long now) {
    answerNanos = now - askedAt;
    quietNanos = Math.min(2 * quietNanos, MOST_QUIET_NANOS);
    return note(latest, now);
  }

  synchronized boolean endedTask(WorkerLoad latest, long now) {
    answerNanos = now - askedAt - answerNanos > MEMORY_NANOS ? 0 : answerNanos;
    quietNanos = LEAST_QUIET_NANOS;
    return note(latest, now);
  }

  synchronized boolean failed(long now) {
    quietNanos = LEAST_QUIET_NANOS;
    return note(true, now);
  }

  private boolean note(WorkerLoad latest, long now) {
    load = latest;
    sentSinceLoad = 0;
    return note(latest.degraded(), now);
  }

  synchronized void sent(double shares) {
    sentSinceLoad += shares;
  }

  /** What it last said, and what it has been sent since. So that of a silent one keeps growing. */
  synchronized double backlog(long now) {
    return sentSinceLoad + (load != null && isRecent(now) ? load.backlog() : 0);
  }

  private boolean note(boolean failed, long now) {
    boolean changed = suspect != failed;
    lastTrusted = suspect ? lastTrusted : now;
    suspect = failed;
    lastContact = now;
    return changed;
  }

  /** It stays so until it is heard from, with a sound disk. */
  synchronized boolean isSuspect(long now, long timeoutNanos) {
    lastTrusted = suspect ? lastTrusted : now;
    suspect |= beingAsked && Math.min(now - askedAt, now - lastContact) > timeoutNanos;
    return suspect;
  }

  synchronized long suspectNanos(long now) {
    return suspect ? now - lastTrusted : 0;
  }

  /** How long it takes to answer, if there is news of that. A suspect sets no standard. */
  synchronized LongStream delay(long now) {
    if (suspect || (!beingAsked && !isRecent(now))) {
      return LongStream.empty();
    }
    return LongStream.of(Math.max(answerNanos, beingAsked ? now - askedAt : 0));
  }

  synchronized Optional<WorkerLoad> load(long now) {
    return Optional.ofNullable(isRecent(now) ? load : null);
  }

  private boolean isRecent(long now) {
    return now - lastContact <= MEMORY_NANOS;
  }
}
