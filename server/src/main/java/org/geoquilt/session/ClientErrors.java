package org.geoquilt.session;

import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.session.state.StatementObserver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a client is told when its statement fails. */
public final class ClientErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ClientErrors.class);

  private ClientErrors() {}

  /** Counts the failure too, and logs it if it is not the statement's fault. */
  public static SqlException explain(Throwable failure, StatementObserver activity) {
    FailStop.ifBroken(failure);
    SqlException error = explain(failure);
    activity.failed(error.state());
    return error;
  }

  private static SqlException explain(Throwable failure) {
    if (failure instanceof SqlException error) {
      return error;
    }
    if (failure instanceof StackOverflowError) {
      return new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the statement is nested too deeply");
    }
    LOG.error("A statement failed unexpectedly", failure);
    return failure instanceof OutOfMemoryError
        ? new SqlException(SqlState.OUT_OF_MEMORY, "the gateway is out of memory")
        : new SqlException(
            SqlState.INTERNAL_ERROR,
            "internal error: " + failure,
            "This is a bug in Geoquilt. The gateway's log has the details.",
            failure);
  }
}
