package org.geoquilt.session.state;

import java.util.HashMap;
import java.util.Map;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.planner.StatementRights;

/** What a transaction's writes needed, which its roles must still have when it commits. */
public final class TransactionRights {
  private final Map<String, StatementRights> byRole = new HashMap<>();
  private boolean concealsKeys;

  public void add(StatementRights statement) {
    byRole.computeIfAbsent(statement.role(), _ -> statement.emptyCopy()).adoptWrites(statement);
  }

  void checkAgain(Snapshot latest) {
    byRole.values().forEach(StatementRights::checkAgain);
    byRole.values().forEach(rights -> rights.checkLoaderLimits(latest));
  }

  /** Says that it writes to a table that it cannot read in full. */
  public void concealKeys() {
    concealsKeys = true;
  }

  /** Returns the error without the values of a duplicate key, if the client may not read those. */
  SqlException censor(SqlException failure) {
    return concealsKeys && failure.state() == SqlState.UNIQUE_VIOLATION
        ? new SqlException(failure.state(), failure.getMessage())
        : failure;
  }
}
