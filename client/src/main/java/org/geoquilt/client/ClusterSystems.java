package org.geoquilt.client;

import java.sql.Connection;
import java.sql.SQLException;
import org.geoquilt.crs.AddedDefinitions;

/** Asks a cluster for its added reference systems, so that a client can transform as it does. */
public final class ClusterSystems {
  private static final int NEEDED_COLUMNS = 4;

  /** It is a view until a system is added, and an earlier release let any table have the name. */
  private static final String READABLE_COLUMNS =
      """
      SELECT attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
      WHERE relname = 'spatial_ref_sys' AND relnamespace = 'public'::regnamespace AND relkind = 'r'
        AND has_schema_privilege('public', 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
        AND attname IN ('srid', 'auth_name', 'auth_srid', 'proj4text')""";

  private ClusterSystems() {}

  public static AddedDefinitions read(Connection connection) throws SQLException {
    return TextResults.rows(connection, READABLE_COLUMNS).size() == NEEDED_COLUMNS
        ? AddedDefinitions.among(TextResults.rows(connection, AddedDefinitions.QUERY))
        : AddedDefinitions.NONE;
  }
}
