package org.geoquilt.session.state;

import org.geoquilt.error.SqlState;

/** Is told how statements end, from any thread, so that an operator can count them. */
public interface StatementObserver {
  void failed(SqlState state);

  /** A load has committed, with so many new rows. */
  void loaded(long rows);
}
