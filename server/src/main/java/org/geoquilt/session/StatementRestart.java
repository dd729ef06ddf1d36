package org.geoquilt.session;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.dml.ChangeResult;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.statement.Statement;

/**
 * READ COMMITTED by statement restart. A change of rows runs on its snapshot, and then locks what
 * it has written. If another transaction has changed any of that meanwhile, the statement is undone
 * and runs again on a newer snapshot, before its client hears of it. See journal/row-locks.md.
 *
 * <p>A large statement takes no locks, and locks can be lost, so the commit may still find a
 * conflict. A statement that is its transaction's only write then restarts too, as long as its
 * result has not been sent.
 */
final class StatementRestart {
  private static final int MAX_RESTARTS = 100;
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The pause after a failed commit is at most so many times as long as the last attempt. */
  private static final int MAX_PAUSE_FACTOR = 32;

  private final Transaction transaction;
  private final SessionListener client;

  /** Undoes the transaction's only write and runs it again. It is null if that is not possible. */
  private Supplier<ChangeResult> restartOfSoleWrite;

  private boolean hasUpsert;

  StatementRestart(Transaction transaction, SessionListener client) {
    this.transaction = transaction;
    this.client = client;
  }

  /**
   * Runs a change of rows in a context, until it has read the latest state of those rows.
   *
   * @param newContext gives the context for each restart
   */
  ChangeResult run(
      Statement.Change statement,
      boolean inBlock,
      StatementContext context,
      Supplier<StatementContext> newContext,
      Function<StatementContext, ChangeResult> execution) {
    if (statement.withoutReturning() instanceof Statement.Insert) {
      return execution.apply(context);
    }
    hasUpsert |= statement.withoutReturning() instanceof Statement.Upsert;
    boolean isSoleWrite = !inBlock && !transaction.hasChanges();
    List<Runnable> undo =
        List.of(transaction.savepointKeepingLocks(), context.sequences().savepoint());
    Supplier<ChangeResult> again =
        () -> {
          undo.forEach(Runnable::run);
          try (StatementContext next = newContext.get()) {
            return execution.apply(next);
          }
        };
    ChangeResult result = untilCurrent(execution.apply(context), again);
    restartOfSoleWrite = isSoleWrite ? () -> untilCurrent(again.get(), again) : null;
    return result;
  }

  private static ChangeResult untilCurrent(ChangeResult first, Supplier<ChangeResult> again) {
    ChangeResult result = first;
    for (int restarts = 0; result.isOutdated(); restarts++) {
      if (restarts == MAX_RESTARTS) {
        throw conflict("other transactions keep changing the same rows", null);
      }
      result = again.get();
    }
    return result;
  }

  /** Says that another statement begins, which may see the changes so far. */
  void beginStatement() {
    restartOfSoleWrite = null;
  }

  void commit() {
    long began = System.nanoTime();
    for (int restarts = 0; ; restarts++) {
      try {
        transaction.commit();
        return;
      } catch (SqlException failure) {
        SqlException conflict = asConflictIfUpserted(failure);
        if (conflict.state() != SqlState.SERIALIZATION_FAILURE
            || restartOfSoleWrite == null
            || !transaction.mayRunAgain()
            || restarts == MAX_RESTARTS) {
          throw conflict;
        }
        pause(restarts, System.nanoTime() - began);
        began = System.nanoTime();
        if (!client.replaceLastResult(restart(conflict))) {
          throw conflict;
        }
      }
    }
  }

  private ChangeResult restart(SqlException conflict) {
    try {
      return restartOfSoleWrite.get();
    } catch (SqlException failure) {
      // A violated constraint is what the statement would have met after waiting for a lock.
      throw failure.state().code().startsWith("42") ? conflict : failure;
    }
  }

  /** Backs off at random, so that many rivals for one row do not all lose each round but one. */
  private static void pause(int restarts, long attemptNanos) {
    long most = Math.min(MAX_PAUSE_NANOS, Math.min(restarts, MAX_PAUSE_FACTOR) * attemptNanos);
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(most + 1));
  }

  /** An upsert that is run again will handle the key that another transaction has committed. */
  private SqlException asConflictIfUpserted(SqlException failure) {
    return hasUpsert && failure.state() == SqlState.UNIQUE_VIOLATION
        ? conflict("another transaction has inserted the same key", failure)
        : failure;
  }

  private static SqlException conflict(String message, SqlException cause) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        message,
        "Nothing was changed. Run the transaction again.",
        cause);
  }
}
