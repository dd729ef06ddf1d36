package org.geoquilt.client.backup;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.geoquilt.client.TextResults;

/** Tells whether the numbers of a backup's versions mean the same in a cluster. */
record SavedVersions(Connection connection, Manifest backup) {
  /** Whether the backup's version is one of this cluster's own history. */
  boolean areOwn() throws SQLException {
    String sharing =
        "SELECT id FROM system.lineages WHERE last_version IS NULL OR last_version >= ";
    return TextResults.values(connection, sharing + backup.snapshot()).contains(backup.lineage());
  }

  /**
   * The backup's tables and clients may hold numbers of versions. Unless those are its own, the
   * cluster skips them, so that they get an error and never mean other rows.
   */
  void skipUnlessOwn() throws SQLException {
    if (!areOwn()) {
      try (Statement skipping = connection.createStatement()) {
        skipping.execute("CALL system.skip_versions(" + backup.snapshot() + ")");
      }
    }
  }
}
