package org.geoquilt.session;

import org.geoquilt.error.SqlException;
import org.geoquilt.session.dml.ChangeResult;
import org.geoquilt.session.query.Portals;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.sql.statement.Statement;

/** What a session tells the protocol that carries it, on the thread that called it unless noted. */
public interface SessionListener extends Portals {
  void notice(Notice notice);

  /** Gives a notice that the client should see before its statement has ended. */
  default void noticeAtOnce(Notice notice) {
    notice(notice);
  }

  default void prepare(Statement.Prepare statement) {
    throw SqlException.unsupported("PREPARE outside PostgreSQL's protocol");
  }

  /** Forgets one prepared statement, or all if the name is null. */
  void deallocate(String name);

  /**
   * The transaction is about to end or go back, and every result that is still open must be closed.
   */
  void transactionEnded();

  /** A transaction has committed changes, so no error may now say that it has failed. */
  default void changesStored() {}

  /**
   * Puts another result in place of the last statement's, which the commit has run again. Returns
   * false if the client may have seen any of the first.
   */
  default boolean replaceLastResult(ChangeResult result) {
    return false;
  }

  /** The session must end. It comes on any thread, and must not block. */
  void terminated();
}
