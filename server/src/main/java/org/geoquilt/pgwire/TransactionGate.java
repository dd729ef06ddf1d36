package org.geoquilt.pgwire;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Admits one connection's transactions, and decides which errors its client may be told.
 *
 * <p>A driver raises whatever error it meets before its commit call returns, and that call may send
 * another Sync or some {@link Housekeeping}. A pooler may even pass those on through another
 * connection. So only work is ever refused. Anything else is served, and if that fails through no
 * fault of its text, the connection ends without an error. That leaves the outcome open, which is
 * true. See journal/errors-answer-work.md.
 *
 * <p>It belongs to the connection's thread, except where a method says otherwise.
 */
final class TransactionGate {
  /** A stopping gateway leaves a client this long after its work, for its driver's last words. */
  private static final Duration TIDYING_TIME = Duration.ofSeconds(1);

  /** The classes of the errors that the same text would get from a healthy gateway too. */
  private static final Set<String> CLASSES_OF_MISTAKES = Set.of("0A", "22", "25", "26", "42", "54");

  private enum Phase {
    /** The last work has ended, and has stored nothing. */
    RESTING,
    /** The open transaction has had work, so an error truly says that it stores nothing. */
    WORKING,
    /** The last message has stored changes, or was no work. A driver may be inside its commit. */
    TIDYING
  }

  private final Supplier<Optional<String>> whyLeave;
  private Phase phase = Phase.RESTING;

  /** It lasts until the client is idle, so no refusal follows a commit within one exchange. */
  private boolean admitted;

  /**
   * Why a transaction was refused, after which the next one ends the connection. The first error is
   * not fatal, because psycopg loses the code of an error that the end of the stream follows.
   */
  private Optional<String> sentAway = Optional.empty();

  private boolean closed;
  private volatile boolean dismissed;
  private volatile long tidiedAt = System.nanoTime();

  /** The supplier says what the gateway is, if clients should go to another. */
  TransactionGate(Supplier<Optional<String>> whyLeave) {
    this.whyLeave = whyLeave;
  }

  /** Says that a message holds work. It throws if that would begin a transaction that may not. */
  void admitWork() {
    phase = Phase.WORKING;
    if (admitted) {
      return;
    }
    admitted = true;
    throwIfDismissed();
    if (sentAway.isPresent()) {
      throw close(SqlState.UNAVAILABLE, sentAway.get());
    }
    sentAway = whyLeave.get();
    if (sentAway.isPresent()) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "this gateway is " + sentAway.get(), "Connect to another.", null);
    }
  }

  /** Says that changes have or may have been stored, or that a message holds no work. */
  void beginTidying() {
    phase = Phase.TIDYING;
  }

  /** Says that the client has all its answers, and no transaction. */
  void noteIdle() {
    tidiedAt = admitted ? System.nanoTime() + TIDYING_TIME.toNanos() : tidiedAt;
    admitted = false;
    phase = isWorking() ? Phase.RESTING : phase;
  }

  boolean isWorking() {
    return phase == Phase.WORKING;
  }

  /** Whether the client could take an error for the failure of a commit that has succeeded. */
  boolean isTidying() {
    return phase == Phase.TIDYING;
  }

  /** Whether the connection must end for this error, and cannot report it and go on. */
  boolean isFatal(SqlException error) {
    return closed
        || error.state() == SqlState.INVALID_AUTHORIZATION
        || (isTidying() && !isMistake(error.state()));
  }

  /** No housekeeping needs a right, so 42501 tells of one that was taken away. */
  private static boolean isMistake(SqlState state) {
    return switch (state) {
      case PROTOCOL_VIOLATION, TRANSACTION_ROLLBACK -> true;
      case INSUFFICIENT_PRIVILEGE -> false;
      default -> CLASSES_OF_MISTAKES.contains(state.code().substring(0, 2));
    };
  }

  /**
   * Admits no further transaction. Any thread may call it.
   *
   * @return whether the client's driver has had its time since the last work
   */
  boolean dismiss() {
    dismissed = true;
    return System.nanoTime() - tidiedAt >= 0;
  }

  void throwIfDismissed() {
    if (dismissed) {
      throw close(SqlState.ADMIN_SHUTDOWN, "stopping");
    }
  }

  private SqlException close(SqlState state, String unfit) {
    closed = true;
    return new SqlException(
        state,
        "terminating connection because the gateway is " + unfit,
        "Connect to another. Nothing that is still unanswered has been run.",
        null);
  }
}
