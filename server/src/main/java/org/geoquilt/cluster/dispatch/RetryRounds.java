package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A retry budget: whether the replicas of a {@link Dispatch} are asked again once all have failed.
 * That depends on the most hopeful failure of the round. It reads no clock, and is not thread-safe.
 */
final class RetryRounds {
  /** For replicas that are out of reach, or lack rows. */
  private static final int SECOND_CHANCES = 2;

  /** A replica that is merely busy is waited for. Not for ever, as its tasks may wait for ours. */
  private static final int BUSY_ROUNDS = 1200;

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** Before a round that costs more than a refusal. */
  static final Duration LONG_PAUSE = Duration.ofSeconds(2);

  /** How long an error is held back, for other queries to make room or a last replica to answer. */
  static final Duration PATIENCE = Duration.ofMinutes(1);

  private int chancesLeft = SECOND_CHANCES;
  private int busyRoundsLeft = BUSY_ROUNDS;
  private OptionalLong crowdedSince = OptionalLong.empty();

  // Of the current round.
  private OptionalLong silentSince = OptionalLong.empty();
  private boolean metBusy;
  private boolean metCrowded;
  private SqlException lastError;

  void noteBusy() {
    metBusy = true;
  }

  void noteCrowded(SqlException error) {
    metCrowded = true;
    lastError = error;
  }

  /** It is thrown if no replica does better. A task's 58000 names the tile that is really lost. */
  void noteError(SqlException error) {
    lastError = error;
  }

  /** No replica is left. Begins a round and returns the pause before it, or throws. */
  Duration next(long now, Supplier<SqlException> unavailable) {
    Duration pause = PAUSE;
    if (metBusy) {
      if (busyRoundsLeft-- == 0) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "the workers that hold these rows have had too many tasks for minutes",
            "Run it again when the cluster is less busy.",
            null);
      }
    } else if (metCrowded) {
      crowdedSince = OptionalLong.of(crowdedSince.orElse(now));
      throwIfOutOfPatience(now - crowdedSince.getAsLong());
      pause = LONG_PAUSE;
    } else if (lastError != null) {
      throw lastError;
    } else if (chancesLeft-- == 0) {
      throw unavailable.get();
    }
    begin();
    return pause;
  }

  /**
   * The only replica that is left does not answer, and may never. Returns whether another round has
   * begun beside it. Silence alone fails no query, but it cannot hold an error back for good.
   */
  boolean nextBesideSilence(long now) {
    silentSince = OptionalLong.of(silentSince.orElse(now));
    long silence = now - silentSince.getAsLong();
    if (silence < LONG_PAUSE.toNanos()) {
      return false;
    } else if (metBusy || metCrowded) {
      next(now, () -> lastError);
    } else if (lastError == null) {
      begin();
    } else {
      throwIfOutOfPatience(silence);
      return false;
    }
    return true;
  }

  /** Some replica that answers is at work again. */
  void endSilence() {
    silentSince = OptionalLong.empty();
  }

  private void throwIfOutOfPatience(long waitedNanos) {
    if (waitedNanos > PATIENCE.toNanos()) {
      throw lastError;
    }
  }

  private void begin() {
    endSilence();
    metBusy = false;
    metCrowded = false;
    lastError = null;
  }
}
