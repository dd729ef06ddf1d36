package org.geoquilt.session.statement;

import java.util.HashMap;
import java.util.Map;
import org.geoquilt.error.SqlException;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.sql.planner.StatementRights;

/**
 * Cancels a statement that loses a right after it has begun to read rows while it is planned, as a
 * recursion does. Each query watches the grants too, but may be too short to be told of a REVOKE,
 * and the gateway may compute on its rows long after it has ended.
 */
final class PlanningWatch implements AutoCloseable {
  private final AccessControl access;
  private final Cancellation cancellation;

  /** The ends of the watches. A refresh plans with other rights than its statement's. */
  private final Map<StatementRights, Runnable> watches = new HashMap<>();

  private boolean isClosed;

  PlanningWatch(AccessControl access, Cancellation cancellation) {
    this.access = access;
    this.cancellation = cancellation;
  }

  /** Watches these rights until it is closed, with all the privileges that they come to need. */
  void add(StatementRights rights) {
    if (rights.needsPrivileges()) {
      watches.computeIfAbsent(rights, _ -> access.watch(rights, this::cancel));
    }
  }

  /** A late report must not cancel the session's next statement. */
  private synchronized void cancel(SqlException lost) {
    if (!isClosed) {
      cancellation.cancel(lost);
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    watches.values().forEach(Runnable::run);
  }
}
