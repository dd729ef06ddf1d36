package org.geoquilt.client;

import java.sql.Connection;
import java.sql.SQLException;
import org.geoquilt.crs.AddedDefinitions;

/** Asks a cluster for its added reference systems, so that a client can transform as it does. */
public final class ClusterSystems {
  /** It is a view until a system is added. */
  private static final String STORED =
      """
      SELECT relname FROM pg_class
      WHERE relname = 'spatial_ref_sys' AND relnamespace = 'public'::regnamespace AND relkind = 'r'""";

  private ClusterSystems() {}

  public static AddedDefinitions read(Connection connection) throws SQLException {
    return TextResults.rows(connection, STORED).isEmpty()
        ? AddedDefinitions.NONE
        : new AddedDefinitions(
            TextResults.values(connection, "SELECT unnest(" + AddedDefinitions.CALL + ")"));
  }
}
