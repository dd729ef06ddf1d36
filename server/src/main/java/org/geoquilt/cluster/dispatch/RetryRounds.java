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

  /** For a task without room on the disks. The pause doubles, so these wait a minute in all. */
  static final int CROWDED_ROUNDS = 5;

  /** Room that the query itself holds comes free too, as its other tasks end. */
  private static final int OVERSIZED_ROUNDS = 1;

  /** How long an error is held back for a last replica that is silent. */
  static final Duration PATIENCE = Duration.ofMinutes(1);

  private int chancesLeft = SECOND_CHANCES;
  private int busyRoundsLeft = BUSY_ROUNDS;
  private int roundsForRoom;

  // Of the current round.
  private OptionalLong silentSince = OptionalLong.empty();
  private boolean metBusy;
  private int mostRoundsForRoom;
  private SqlException lastError;

  void noteBusy() {
    metBusy = true;
  }

  void noteCrowded(SqlException error) {
    mostRoundsForRoom = CROWDED_ROUNDS;
    noteError(error);
  }

  /** It is thrown if no replica does better. A task's 58000 names the tile that is really lost. */
  void noteError(SqlException error) {
    lastError = error;
    silentSince = OptionalLong.empty();
    if (error.state() == SqlState.DISK_FULL) {
      mostRoundsForRoom = Math.max(mostRoundsForRoom, OVERSIZED_ROUNDS);
    }
  }

  /** Whether replicas that lacked room will be asked again. */
  boolean waitsForRoom() {
    return roundsForRoom < mostRoundsForRoom;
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
    } else if (waitsForRoom()) {
      pause = backoff();
      roundsForRoom++;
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
    if (silence < backoff().toNanos()) {
      return false;
    } else if (metBusy || waitsForRoom()) {
      next(now, () -> lastError);
    } else if (lastError == null) {
      begin();
    } else if (silence > PATIENCE.toNanos()) {
      throw lastError;
    } else {
      return false;
    }
    return true;
  }

  private Duration backoff() {
    return LONG_PAUSE.multipliedBy(1L << roundsForRoom);
  }

  private void begin() {
    silentSince = OptionalLong.empty();
    metBusy = false;
    mostRoundsForRoom = 0;
    lastError = null;
  }
}
