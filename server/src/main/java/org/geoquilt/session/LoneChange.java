package org.geoquilt.session;

import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementResult;

/**
 * An UPDATE or a DELETE that is a READ COMMITTED transaction by itself, and has been run. If its
 * commit loses a race for a row, it runs again on the newer snapshot. PostgreSQL would have waited
 * for the row's lock, and then applied it to the row's new version.
 *
 * @param reported what the client may already have been told, which a later run must bear out
 * @param rerun runs the statement in a new transaction
 */
record LoneChange(StatementResult reported, Supplier<StatementResult> rerun) {
  /** One of the racing transactions wins each round, so this allows for some dozens of them. */
  private static final int MAX_RERUNS = 50;

  void commit(TransactionControl control) {
    for (int reruns = 0; ; reruns++) {
      try {
        control.endImplicitTransaction();
        return;
      } catch (SqlException failure) {
        if (failure.state() != SqlState.SERIALIZATION_FAILURE || reruns == MAX_RERUNS) {
          throw failure;
        }
        control.abort();
        if (!rerun.get().equals(reported)) {
          control.abort();
          throw failure;
        }
      }
    }
  }
}
