package org.geoquilt.session;

import org.geoquilt.data.SqlState;

/** Is told how statements end, from any thread, so that an operator can count them. */
public interface Activity {
  void failed(SqlState state);

  /** A load has committed, with so many new rows. */
  void loaded(long rows);
}
