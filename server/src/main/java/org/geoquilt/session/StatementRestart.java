package org.geoquilt.session;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.cluster.timing.WriteTimeline;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.dml.ChangeResult;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;

/**
 * READ COMMITTED by statement restart. A change of rows runs on its snapshot, and then locks what
 * it has written. If another transaction has changed any of that meanwhile, the statement is undone
 * and runs again on a newer snapshot, before its client hears of it. See journal/row-locks.md.
 *
 * <p>A large statement takes no locks, and locks can be lost, so the commit may still find a
 * conflict. A statement that is its transaction's only write then restarts too, as long as its
 * result has not been sent. So does a definition or truncation whose commit has met another's.
 */
final class StatementRestart {
  private static final int MAX_RESTARTS = 100;
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The pause after a failed commit is at most so many times as long as the last attempt. */
  private static final int MAX_PAUSE_FACTOR = 32;

  /** A definition may copy a whole table each time, so none begins to run again later than this. */
  private static final Duration DEFINITION_RETRY_TIME = Duration.ofSeconds(30);

  /** A name may have been taken meanwhile, which IF NOT EXISTS or a generated name gets round. */
  private static final Set<SqlState> DEFINITION_CONFLICTS =
      Set.of(SqlState.SERIALIZATION_FAILURE, SqlState.DUPLICATE_TABLE, SqlState.DUPLICATE_SCHEMA);

  private final Transaction transaction;
  private final SessionListener client;

  /**
   * Undoes the transaction's only write after this failure of its commit, runs it again, and tells
   * whether the commit may be tried again. It is null if no restart is possible.
   */
  private Predicate<SqlException> restartOfSoleWrite;

  private boolean hasUpsert;
  private boolean hasImplicitCreation;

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
    boolean isSoleWrite = isSoleWrite(inBlock);
    if (!isSoleWrite && statement.withoutReturning() instanceof Statement.Insert) {
      return execution.apply(context);
    }
    hasUpsert |= statement.withoutReturning() instanceof Statement.Upsert;
    Supplier<ChangeResult> again =
        restartOf(execution, context.sequences().savepoint(), newContext);
    ChangeResult result = untilCurrent(execution.apply(context), again);
    restartOfSoleWrite = isSoleWrite ? failure -> restartChange(failure, again) : null;
    return result;
  }

  /** Runs a definition, a truncation or {@code system.append}. */
  StatementResult runDefinition(
      boolean inBlock,
      StatementContext context,
      Supplier<StatementContext> newContext,
      Function<StatementContext, StatementResult> execution) {
    if (!isSoleWrite(inBlock)) {
      return execution.apply(context);
    }
    Supplier<StatementResult> again = restartOf(execution, () -> {}, newContext);
    StatementResult result = execution.apply(context);
    Supplier<Stopwatch> sinceFirstFailure = Suppliers.memoize(Stopwatch::createStarted);
    restartOfSoleWrite =
        failure ->
            DEFINITION_CONFLICTS.contains(failure.state())
                && transaction.hasWritten()
                && sinceFirstFailure.get().elapsed().compareTo(DEFINITION_RETRY_TIME) < 0
                && tellsTheSame(again.get(), result);
    return result;
  }

  private boolean isSoleWrite(boolean inBlock) {
    return !inBlock && !transaction.hasChanges();
  }

  /** Returns what undoes the statement that is about to run, and runs it in a new context. */
  private <R> Supplier<R> restartOf(
      Function<StatementContext, R> execution,
      Runnable undoInSession,
      Supplier<StatementContext> newContext) {
    List<Runnable> undo = List.of(transaction.savepointKeepingLocks(), undoInSession);
    return () -> {
      WriteTimeline.noteRetry("Restart");
      undo.forEach(Runnable::run);
      try (StatementContext next = newContext.get()) {
        return execution.apply(next);
      }
    };
  }

  /**
   * The client may have the first result already. A tag can count rows, whereas the rows of a
   * function like {@code AddGeometryColumn} only repeat its arguments.
   */
  private static boolean tellsTheSame(StatementResult next, StatementResult first) {
    return next instanceof StatementResult.Rows || next.equals(first);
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

  /** Says that the transaction creates a table for which its client has not asked. */
  void noteImplicitCreation() {
    hasImplicitCreation = true;
  }

  void commit() {
    long began = System.nanoTime();
    for (int restarts = 0; ; restarts++) {
      try {
        transaction.commit();
        return;
      } catch (SqlException failure) {
        SqlException conflict = asConflict(failure);
        if (restartOfSoleWrite == null || !transaction.mayRunAgain() || restarts == MAX_RESTARTS) {
          throw conflict;
        }
        pause(restarts, System.nanoTime() - began);
        began = System.nanoTime();
        if (!restartOfSoleWrite.test(conflict)) {
          throw conflict;
        }
      }
    }
  }

  private boolean restartChange(SqlException conflict, Supplier<ChangeResult> again) {
    try {
      return conflict.state() == SqlState.SERIALIZATION_FAILURE
          && client.replaceLastResult(untilCurrent(again.get(), again));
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

  /** Returns 40001 in place of an error that another run of the transaction would not meet. */
  private SqlException asConflict(SqlException failure) {
    if (hasImplicitCreation && failure.state() == SqlState.DUPLICATE_TABLE) {
      return conflict("another transaction has created the same table", failure);
    }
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
