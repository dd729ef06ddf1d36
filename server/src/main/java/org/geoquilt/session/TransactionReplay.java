package org.geoquilt.session;

import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.session.dml.ChangeResult;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.statement.Statement;

/**
 * Gives READ COMMITTED the effect of row locks without taking any. When a transaction loses a race
 * for a row or a key, its changes are discarded and its statements run again on the newer snapshot.
 * If each gives the result that the client has been told, the client cannot tell this from having
 * waited for a lock. Otherwise the conflict is reported. See journal/upserts.md.
 *
 * <p>A transaction can be replayed only if, from its first write on, it has run nothing but INSERT,
 * UPDATE, DELETE and MERGE, and not too many of them. It may have set and released savepoints.
 * Unless an UPDATE or DELETE is the whole transaction, it must name its rows by a key.
 */
final class TransactionReplay implements AutoCloseable {
  private static final int MAX_REPLAYS = 100;
  private static final int MAX_STATEMENTS = 1000;
  private static final int MAX_RETURNED_ROWS = 10_000;
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The pause before a replay is at most so many times as long as the last attempt. */
  private static final int MAX_PAUSE_FACTOR = 32;

  private record Step(Statement.Change change, Supplier<ChangeResult> run, HashCode told) {}

  private final Transaction transaction;
  private final SessionMemory memory;
  private final SessionListener client;
  private final List<Step> steps = new ArrayList<>();

  /** Discards the changes of all the steps, and their effect on currval and lastval. */
  private Runnable undo;

  private boolean hasUpsert;
  private boolean changesByCondition;

  TransactionReplay(Transaction transaction, SessionMemory memory, SessionListener client) {
    this.transaction = transaction;
    this.memory = memory;
    this.client = client;
  }

  /**
   * Runs a change of rows in a context, and records it.
   *
   * @param newContext gives the context for each replay
   */
  ChangeResult run(
      Statement.Change statement,
      boolean inBlock,
      List<Expr.Constant> parameters,
      StatementContext context,
      Supplier<StatementContext> newContext,
      Function<StatementContext, ChangeResult> execution) {
    if (!transaction.hasChanges()) {
      close();
      List<Runnable> parts = List.of(transaction.savepoint(), context.sequences().savepoint());
      undo = () -> parts.forEach(Runnable::run);
    }
    hasUpsert |= statement.withoutReturning() instanceof Statement.Upsert;
    ChangeResult result = execution.apply(context);
    // Once the client has seen a change end, it must spare the rows that others load later.
    changesByCondition |= result.changesByCondition() && result.count() > 0;
    if (changesByCondition && (inBlock || !steps.isEmpty())) {
      close();
    }
    long bytes =
        SessionMemory.sizeOf(statement.query().tokens())
            + parameters.stream().mapToLong(SessionMemory::partBytes).sum();
    record(
        statement,
        bytes,
        result,
        () -> {
          try (StatementContext again = newContext.get()) {
            return execution.apply(again);
          }
        });
    return result;
  }

  private void record(
      Statement.Change statement, long bytes, ChangeResult result, Supplier<ChangeResult> run) {
    if (undo != null
        && (result.columns().isEmpty() || result.count() <= MAX_RETURNED_ROWS)
        && steps.size() < MAX_STATEMENTS
        && (memory.resizeIfAmple(this, memory.bytesOf(this) + bytes) || steps.isEmpty())) {
      steps.add(new Step(statement.withoutReturning(), run, result.digest()));
    } else {
      close();
    }
  }

  /** Notes a statement, even a failed one. Most could show the changes, or alter their meaning. */
  void afterStatement(Statement statement) {
    switch (statement) {
      case null -> {}
      case Statement.Change _,
          Statement.Savepoint _,
          Statement.Release _,
          Statement.Deallocate _ -> {}
      default -> close();
    }
  }

  /** Runs work that takes a newer snapshot, and replays the transaction while that conflicts. */
  <T> T retrying(Supplier<T> work) {
    return retrying(work, false);
  }

  void commit() {
    retrying(
        () -> {
          transaction.commit();
          return null;
        },
        true);
  }

  private <T> T retrying(Supplier<T> work, boolean commits) {
    SqlException conflict = null;
    for (int replays = 0; ; replays++) {
      long began = System.nanoTime();
      if (conflict == null || replay(conflict, commits)) {
        try {
          return work.get();
        } catch (SqlException failure) {
          conflict = commits ? asConflictIfUpserted(failure) : failure;
          if (conflict.state() != SqlState.SERIALIZATION_FAILURE || !mayHelp()) {
            throw conflict;
          }
        }
      }
      if (replays == MAX_REPLAYS) {
        throw conflict;
      }
      pause(replays, System.nanoTime() - began);
    }
  }

  /** An INSERT reads no row that it replaces, so its conflicts are not over rows. */
  private boolean mayHelp() {
    return transaction.mayRunAgain()
        && !steps.stream().allMatch(step -> step.change instanceof Statement.Insert);
  }

  /** Backs off at random, so that many rivals for one row do not all lose each round but one. */
  private static void pause(int replays, long attemptNanos) {
    long most = Math.min(MAX_PAUSE_NANOS, Math.min(replays, MAX_PAUSE_FACTOR) * attemptNanos);
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(most + 1));
  }

  /** Returns false if yet another conflict has cut it short, and throws if it cannot succeed. */
  private boolean replay(SqlException conflict, boolean commits) {
    undo.run();
    for (int at = 0; at < steps.size(); at++) {
      Step step = steps.get(at);
      ChangeResult result;
      try {
        result = step.run.get();
      } catch (SqlException failure) {
        if (failure.state() == SqlState.SERIALIZATION_FAILURE) {
          return false;
        }
        // A violated constraint is what the statement would have met after waiting for a lock.
        throw failure.state().code().startsWith("42") ? conflict : failure;
      }
      if (!result.digest().equals(step.told)) {
        if (!commits || at < steps.size() - 1 || !client.replaceLastResult(result)) {
          throw conflict;
        }
        steps.set(at, new Step(step.change, step.run, result.digest()));
      }
    }
    return true;
  }

  /** An upsert that is run again will handle the key that another transaction has committed. */
  private SqlException asConflictIfUpserted(SqlException failure) {
    return hasUpsert && failure.state() == SqlState.UNIQUE_VIOLATION
        ? new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "another transaction has inserted the same key",
            "Nothing was changed. Run the transaction again.",
            failure)
        : failure;
  }

  /** Forgets the statements, so that the transaction is not replayed. */
  @Override
  public void close() {
    steps.clear();
    undo = null;
    memory.release(this);
  }
}
