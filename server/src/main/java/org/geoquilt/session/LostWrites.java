package org.geoquilt.session;

import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.access.RequiredRoles;
import org.geoquilt.sql.statement.Statement;

/**
 * Keeps a client from taking a COMMIT that stores nothing for success. Once an error has cost a
 * transaction block its writes, COMMIT fails with 40000. PostgreSQL answers with the tag ROLLBACK
 * or with a warning, which QGIS, GDAL and most drivers do not look at.
 *
 * <p>The rule outlasts the block. QGIS answers a failed read with ROLLBACK, tells its user nothing,
 * and goes on as if the block were open: it sets a savepoint before each write, and commits. So the
 * loss is forgotten only at a BEGIN. A write for which the client has set no savepoint ends the
 * refusals too, but only until a SAVEPOINT shows that it still takes the block for open.
 *
 * <p>A pooler hands the connection to other clients. So the ROLLBACK of a block without savepoints,
 * which is how programs end a failed one, ends the refusals in the same way. Otherwise only their
 * {@code application_name} can tell clients apart, and the loss counts under no other.
 */
final class LostWrites {
  /** Whether the client has sent a write in the transaction at hand, whatever then came of it. */
  private boolean sentWrite;

  private boolean sentSavepoint;

  /** The first error of that transaction. Only its message, since a cause may quote any amount. */
  private String error;

  /** Whether that transaction could write when it met its first error. */
  private boolean couldWrite;

  /** The error that cost an earlier block its writes, or null. */
  private String loss;

  /** The application whose block that was. It is null until the next statement. */
  private String loser;

  private String application;

  /** What the client's statements since then have shown that it believes of that block. */
  private Belief belief = Belief.UNKNOWN;

  private enum Belief {
    UNKNOWN,
    OPEN,
    ENDED
  }

  void noteSent(Statement statement) {
    sentWrite |= isWrite(statement);
  }

  /** Text that could not be parsed counts as a write. */
  void noteUnparsed() {
    sentWrite = true;
  }

  private static boolean isWrite(Statement statement) {
    return statement instanceof Statement.UserManagement
        || RequiredRoles.neededFor(statement, "").filter(role -> role != Role.READER).isPresent();
  }

  /**
   * @param mayWrite false in a READ ONLY transaction that has changed nothing, which has no writes
   *     to lose
   */
  void noteError(SqlException failure, boolean mayWrite) {
    if (error == null) {
      error = failure.getMessage();
      couldWrite = mayWrite;
    }
  }

  /** The block has gone back to before its errors. */
  void forgetErrors() {
    error = null;
  }

  /** Says that the transaction at hand has ended, and whether it was a block that failed. */
  void endTransaction(boolean failedBlock) {
    if (failedBlock && sentWrite && couldWrite) {
      remember(error);
    }
    sentWrite = false;
    sentSavepoint = false;
    error = null;
  }

  /** Does the same for a transaction that the client itself ends with ROLLBACK. */
  void noteRollback(boolean failedBlock) {
    boolean knowsOfLoss = failedBlock && !sentSavepoint;
    endTransaction(failedBlock);
    belief = knowsOfLoss ? Belief.ENDED : belief;
  }

  /** Says that the COMMIT of a block with writes has failed, and has stored nothing. */
  void noteFailedCommit(SqlException failure) {
    remember(failure.getMessage());
  }

  private void remember(String cause) {
    loss = cause;
    loser = null;
    belief = Belief.UNKNOWN;
  }

  void noteSavepoint() {
    sentSavepoint = true;
    belief = Belief.OPEN;
  }

  void forgetLoss() {
    loss = null;
  }

  /** Says that a statement begins. The failed block's own settings have been undone by then. */
  void noteApplication(String name) {
    application = name;
    loser = loser == null ? name : loser;
  }

  /** Refuses a write that the client takes for a part of the lost block. It would commit alone. */
  void admit(Statement statement) {
    if (isWrite(statement)) {
      if (belief == Belief.OPEN) {
        checkCanCommit();
      }
      belief = Belief.ENDED;
    }
  }

  void checkCanCommit() {
    if (loss != null && belief != Belief.ENDED && (loser == null || loser.equals(application))) {
      throw new SqlException(
          SqlState.TRANSACTION_ROLLBACK,
          "the transaction was rolled back, because of an earlier error: " + loss,
          "None of its changes is stored. Begin another.",
          null);
    }
  }
}
