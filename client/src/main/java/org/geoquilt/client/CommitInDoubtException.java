package org.geoquilt.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;

/** The answer to a COMMIT was lost, so the transaction may or may not be stored. */
public final class CommitInDoubtException extends SQLException {
  private static final long serialVersionUID = 1;

  /** A lost connection, a gateway that stops, or PostgreSQL's "completion unknown". */
  private static final String STATES = "08...|57P0.|40003";

  private CommitInDoubtException(SQLException cause) {
    super(cause.getMessage(), cause.getSQLState(), cause);
  }

  /** Commits. Any other exception than this one means that nothing was stored. */
  public static void commit(Connection connection) throws SQLException {
    try {
      connection.commit();
    } catch (SQLException e) {
      throw Objects.toString(e.getSQLState(), "").matches(STATES)
          ? new CommitInDoubtException(e)
          : e;
    }
  }
}
