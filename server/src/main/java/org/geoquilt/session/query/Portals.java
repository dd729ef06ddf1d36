package org.geoquilt.session.query;

import java.util.Optional;
import org.geoquilt.sql.planner.StatementDescription;

/**
 * The protocol's portals as SQL sees them. As in PostgreSQL, they share their names with cursors.
 */
public interface Portals {
  /**
   * The rows of a portal's query.
   *
   * @param resumption checks the query's rights again, before more of them are read
   */
  record Open(Cursor cursor, StatementDescription rows, Runnable resumption) {}

  default boolean hasPortal(String name) {
    return false;
  }

  /** Fails with 0A000 if the portal is not that of a query which has begun. */
  default Optional<Open> findPortal(String name) {
    return Optional.empty();
  }

  default void closePortal(String name) {}

  default void closePortals() {}
}
