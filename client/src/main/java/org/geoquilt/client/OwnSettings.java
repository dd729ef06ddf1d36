package org.geoquilt.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The parameters under which a backup reads and a restore writes. {@code ALTER ROLE} can give each
 * another default, which would show them other rows, change what their statements mean, or stop
 * them. A restore may itself have brought such defaults in an earlier attempt.
 */
public final class OwnSettings {
  private static final List<String> VALUES =
      List.of(
          "statement_timeout = 0",
          "lock_timeout = 0",
          "geoquilt.queue_timeout = 0",
          "idle_session_timeout = 0",
          "idle_in_transaction_session_timeout = 0",
          "geoquilt.as_of = ''",
          "geoquilt.result_shard = ''",
          "geoquilt.keep_row_order = off",
          "search_path = public",
          "quote_all_identifiers = off",
          "client_min_messages = notice",
          "default_transaction_read_only = off",
          "default_transaction_isolation = 'read committed'");

  private OwnSettings() {}

  /** In an open transaction they end with its rollback, and its own mode stays. */
  public static void apply(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          VALUES.stream().map(each -> "SET " + each).collect(Collectors.joining("; ")));
    }
  }
}
