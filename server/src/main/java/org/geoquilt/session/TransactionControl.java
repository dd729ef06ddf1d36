package org.geoquilt.session;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.dml.CommitQueries;
import org.geoquilt.session.query.Cursors;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.StatementKinds;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;

/**
 * A session's transaction blocks, as PostgreSQL's state machine: it begins and ends transactions.
 */
final class TransactionControl {
  private final GatewayServices services;
  private final Settings settings;
  private final Cancellation cancellation;
  private final Cursors cursors;
  private final SessionListener client;
  private final Supplier<CommitQueries> queries;
  private final Savepoints savepoints;
  private final SessionMemory memory;
  private final ListedWrites listedWrites;
  private final LostWrites lostWrites = new LostWrites();

  private TransactionStatus status = TransactionStatus.IDLE;
  private Transaction transaction;

  /** It is null exactly when the transaction is. */
  private StatementRestart restart;

  TransactionControl(
      GatewayServices services,
      Settings settings,
      Cancellation cancellation,
      SessionMemory memory,
      Cursors cursors,
      SessionListener client,
      Supplier<CommitQueries> queries,
      ListedWrites listedWrites) {
    this.listedWrites = listedWrites;
    this.services = services;
    this.settings = settings;
    this.cancellation = cancellation;
    this.memory = memory;
    this.savepoints = new Savepoints(memory);
    this.cursors = cursors;
    this.client = client;
    this.queries = queries;
  }

  TransactionStatus status() {
    return status;
  }

  boolean inBlock() {
    return status != TransactionStatus.IDLE;
  }

  boolean isOpen() {
    return transaction != null;
  }

  boolean hasSavepoint() {
    return !savepoints.isEmpty();
  }

  ListedWrites listedWrites() {
    return listedWrites;
  }

  /** Says that a statement which {@link ListedWrites} lists has succeeded. */
  void endWrite() {
    if (!transaction.hasChanges()) {
      listedWrites.finish();
    } else if (inBlock()) {
      listedWrites.leaveUncommitted();
    }
  }

  LostWrites lostWrites() {
    return lostWrites;
  }

  /** Throws if the block has failed, unless the statement ends it or goes back. */
  void admit(Statement statement) {
    lostWrites.noteApplication(settings.get(Setting.APPLICATION_NAME));
    lostWrites.admit(statement);
    if (status == TransactionStatus.FAILED
        && statement != null
        && !(statement instanceof Statement.RollbackTo)
        && !StatementKinds.endsTransaction(statement)) {
      throw new SqlException(
          SqlState.IN_FAILED_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** The open transaction, or else a new one. */
  Transaction transaction(AccessControl access) {
    if (transaction == null) {
      transaction = newTransaction(settings, access);
      restart = new StatementRestart(transaction, client);
    }
    return transaction;
  }

  /** Returns a transaction of this session that is not subject to its blocks. */
  Transaction newTransaction(Settings own, AccessControl access) {
    CommitQueries ofLoad = queries.get();
    return new Transaction(services, own, access, memory, ofLoad, ofLoad.client().pid());
  }

  /** Returns that of the open transaction. */
  StatementRestart restart() {
    return restart;
  }

  void begin() {
    if (status == TransactionStatus.IN_BLOCK) {
      warn(SqlState.ACTIVE_TRANSACTION, "there is already a transaction in progress");
    }
    status = TransactionStatus.IN_BLOCK;
    lostWrites.forgetLoss();
  }

  void savepoint(String name) {
    lostWrites.noteSavepoint();
    requireBlock("SAVEPOINT");
    long bytes = settings.bytesOfSavepoint();
    List<Runnable> steps =
        List.of(
            cursors.savepoint(),
            transaction.savepoint(),
            settings.savepoint(),
            listedWrites.savepoint());
    savepoints.add(
        name,
        () -> steps.forEach(Runnable::run),
        settings.savepointOfMode(),
        transaction.locks().savepoint(),
        bytes);
    transaction.setRecoverable(true);
  }

  void release(String name) {
    requireBlock("RELEASE SAVEPOINT");
    savepoints.release(name);
    transaction.setRecoverable(!savepoints.isEmpty());
  }

  /**
   * If the work cannot be undone, it ends the session: drivers swallow an error here, and then roll
   * back the whole block without a word.
   */
  void rollBackTo(String name, Consumer<SqlException> endSession) {
    requireBlock("ROLLBACK TO SAVEPOINT");
    Runnable undo = savepoints.returnTo(name);
    try {
      client.transactionEnded();
      undo.run();
    } catch (RuntimeException | OutOfMemoryError cause) {
      savepoints.clear();
      status = TransactionStatus.FAILED;
      SqlException lost =
          new SqlException(
              SqlState.TRANSACTION_ROLLBACK,
              "the whole transaction was rolled back: " + cause.getMessage(),
              "Nothing was changed. Connect again, and commit more often.",
              cause);
      endSession.accept(lost);
      throw lost;
    }
    status = TransactionStatus.IN_BLOCK;
    lostWrites.forgetErrors();
  }

  private void requireBlock(String command) {
    if (!inBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  /** See {@link LostWrites} for the answer of a COMMIT that stores nothing. */
  StatementResult commitBlock() {
    if (status == TransactionStatus.FAILED) {
      lostWrites.endTransaction(true);
      StatementResult rolledBack = endBlock(false);
      lostWrites.checkCanCommit();
      return rolledBack;
    }
    lostWrites.checkCanCommit();
    boolean writingBlock = inBlock() && transaction.hasChanges();
    try {
      return endBlock(true);
    } catch (SqlException failure) {
      if (writingBlock && failure.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        lostWrites.noteFailedCommit(failure);
      }
      throw failure;
    }
  }

  StatementResult rollBackBlock() {
    lostWrites.noteRollback(status == TransactionStatus.FAILED);
    return endBlock(false);
  }

  private StatementResult endBlock(boolean commit) {
    if (status == TransactionStatus.IDLE) {
      warn(SqlState.NO_ACTIVE_TRANSACTION, "there is no transaction in progress");
    }
    status = TransactionStatus.IDLE;
    if (commit) {
      commit();
    } else {
      abort();
    }
    return new StatementResult.Done(commit ? "COMMIT" : "ROLLBACK");
  }

  boolean hasImplicitChanges() {
    return status == TransactionStatus.IDLE && transaction != null && transaction.hasChanges();
  }

  void endImplicitTransaction() {
    if (status == TransactionStatus.IDLE) {
      commit();
    }
  }

  /** Returns the error to report. */
  SqlException fail(SqlException cause) {
    listedWrites.noteError(cause);
    SqlException error = transaction == null ? cause : transaction.explain(cause);
    lostWrites.noteError(
        error, !settings.isReadOnly() || (transaction != null && transaction.hasChanges()));

    status = status == TransactionStatus.IDLE ? status : TransactionStatus.FAILED;
    if (savepoints.isEmpty()) {
      abort();
    } else {
      savepoints.noteError();
      client.transactionEnded();
    }
    return error;
  }

  private void commit() {
    savepoints.clear();
    lostWrites.endTransaction(false);
    client.transactionEnded();
    StatementRestart restarting = restart;
    try (Transaction ending = transaction) {
      transaction = null;
      restart = null;
      if (ending != null) {
        if (ending.changesRows()) {
          cancellation.check();
        }
        cursors.materialise(cancellation::check);
        boolean stores = ending.hasChanges();
        restarting.commit();
        if (stores) {
          client.changesStored();
        }
        listedWrites.noteCommit();
      }
      cursors.endTransaction(true);
      settings.commit();
    }
  }

  void abort() {
    listedWrites.noteAbort();
    savepoints.clear();
    if (status == TransactionStatus.IDLE) {
      lostWrites.endTransaction(false);
    }
    try (Transaction _ = transaction) {
      transaction = null;
      restart = null;
      client.transactionEnded();
      cursors.endTransaction(false);
      settings.rollback();
    }
  }

  private void warn(SqlState state, String message) {
    client.notice(new Notice(Notice.Severity.WARNING, state, message));
  }
}
