package org.geoquilt.client.backup;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;

/** Copies the rows of {@code system.audit} into a backup, and back. */
final class SavedAudit {
  private static final int RECORDS_A_CALL = 2000;

  private SavedAudit() {}

  /** The audit is read after the snapshot was taken, so it has a record of every change in that. */
  static List<List<String>> read(Connection connection) throws SQLException {
    return TextResults.rows(
        connection,
        "SELECT first_at::text, last_at::text, times, kind, coalesce(user_name, ''), coalesce(role_name, ''),"
            + " action, coalesce(object, ''), coalesce(detail, '') FROM system.audit");
  }

  /** The connection must be in no transaction. Records that the cluster has are not added again. */
  static void restore(Connection connection, List<List<String>> records) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (List<List<String>> some : Lists.partition(records, RECORDS_A_CALL)) {
        statement.execute(
            some.stream()
                .flatMap(List::stream)
                .map(Quoting::literal)
                .collect(Collectors.joining(", ", "CALL system.restore_audit(", ")")));
      }
    }
  }
}
