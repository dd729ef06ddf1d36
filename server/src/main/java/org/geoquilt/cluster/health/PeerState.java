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
  private static final long LEAST_QUIET_NANOS = Duration.ofMillis(100).toNanos();

  /** Nobody waits for a worker that has failed, so it is asked less often. */
  private static final long FAILED_QUIET_NANOS = Duration.ofMillis(300).toNanos();

  /** Silence must be seen twice, this far apart. At first it may be this node that was paused. */
  static final long CONFIRMATION_NANOS = Duration.ofMillis(20).toNanos();

  /** The first answer of a worker may need a new connection, and code that is not loaded yet. */
  private static final long FIRST_ANSWER_NANOS = Duration.ofSeconds(1).toNanos();

  /** What a worker said longer ago than this no longer counts. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  /** A delay on the way of this much doubles a worker's handicap. */
  private static final double NOTABLE_TRANSIT_NANOS = (double) Duration.ofMillis(20).toNanos();

  /** With this bound and weight, one hiccup does not double the handicap, and three in a row do. */
  private static final long MOST_TRANSIT_NANOS = Duration.ofMillis(100).toNanos();

  private static final int TRANSITS_IN_MEAN = 8;

  final PeerLoad queue = new PeerLoad();

  private double transitNanos;
  private long lastContact;
  private long quietNanos = LEAST_QUIET_NANOS;
  private boolean beingAsked;
  private long askedAt;
  private long answerNanos;
  private boolean seenOverdue;
  private long seenOverdueAt;
  private WorkerLoad load;
  private long knownSince;
  private long warmAt;
  private boolean suspect;
  private boolean unreached;
  private long lastTrusted;

  PeerState(long now) {
    lastContact = now - LEAST_QUIET_NANOS;
    askedAt = now;
    lastTrusted = now;
  }

  /** Whether it is time to ask for a sign of life. If so, {@link #endAsking} must follow. */
  synchronized boolean beginAsking(long now) {
    if (beingAsked || now - lastContact < quietNanos) {
      return false;
    }
    beingAsked = true;
    askedAt = now;
    return true;
  }

  synchronized void endAsking() {
    beingAsked = false;
  }

  synchronized boolean answered(WorkerLoad latest, long now, long mostQuietNanos) {
    answerNanos = now - askedAt;
    noteTransit(answerNanos);
    quietNanos = Math.min(2 * quietNanos, mostQuietNanos);
    return note(latest, now);
  }

  synchronized boolean endedTask(WorkerLoad latest, long now) {
    answerNanos = now - askedAt - answerNanos > MEMORY_NANOS ? 0 : answerNanos;
    quietNanos = LEAST_QUIET_NANOS;
    return note(latest, now);
  }

  synchronized boolean failed(long now) {
    quietNanos = FAILED_QUIET_NANOS;
    unreached = true;
    load = null;
    return note(true, now);
  }

  private boolean note(WorkerLoad latest, long now) {
    knownSince = load == null ? now : knownSince;
    load = latest;
    warmAt = now + latest.coldNanos();
    queue.reported(latest.backlog(), now);
    unreached = false;
    return note(latest.degraded(), now);
  }

  private boolean note(boolean failed, long now) {
    boolean changed = suspect != failed;
    lastTrusted = suspect ? lastTrusted : now;
    suspect = failed;
    seenOverdue = false;
    lastContact = now;
    return changed;
  }

  /** Counts the part of a call's time that the worker did not see: the network, and its pauses. */
  synchronized void noteTransit(long nanos) {
    transitNanos += (Math.clamp(nanos, 0, MOST_TRANSIT_NANOS) - transitNanos) / TRANSITS_IN_MEAN;
  }

  /** How many times slower it counts for being far away, or for stopping again and again. */
  synchronized double transitHandicap() {
    return 1 + transitNanos / NOTABLE_TRANSIT_NANOS;
  }

  /** Whether it has answered since it last failed. */
  synchronized boolean isKnown() {
    return load != null;
  }

  /**
   * A worker that had not answered by that time may just have started. One choice among replicas
   * asks with one time, so the answers to its own probes do not favour whichever worker it looked
   * at first.
   */
  synchronized long coldNanos(long now) {
    return load == null || knownSince - now > 0 ? SlowStart.RAMP_NANOS : Math.max(0, warmAt - now);
  }

  /** It stays so until it is heard from, with a sound disk. */
  synchronized boolean isSuspect(long now, long timeoutNanos) {
    lastTrusted = suspect ? lastTrusted : now;
    // A worker that is far away, or short of processors, was slow to answer the last time too.
    long ownPace =
        load == null ? FIRST_ANSWER_NANOS : Math.min(2 * answerNanos, FIRST_ANSWER_NANOS);
    if (!beingAsked
        || Math.min(now - askedAt, now - lastContact) <= Math.max(timeoutNanos, ownPace)) {
      seenOverdue = false;
    } else if (!seenOverdue) {
      seenOverdue = true;
      seenOverdueAt = now;
    } else if (now - seenOverdueAt >= CONFIRMATION_NANOS) {
      suspect = true;
      unreached = true;
    }
    return suspect;
  }

  /** Whether it is suspect for being silent or dead, and not for its disk. */
  synchronized boolean isUnreached() {
    return unreached;
  }

  synchronized long suspectNanos(long now) {
    return suspect ? now - lastTrusted : 0;
  }

  /** How long it takes to answer, if there is news of that. A suspect sets no standard. */
  synchronized LongStream delay(long now) {
    if (suspect || (!beingAsked && (load == null || !isRecent(now)))) {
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
