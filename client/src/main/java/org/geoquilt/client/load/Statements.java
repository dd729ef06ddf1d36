package org.geoquilt.client.load;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.geoquilt.data.format.Quoting;

/** Runs SQL that has no parameters. */
record Statements(Connection connection) {
  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The value of a query that gives one integer. */
  long number(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  /** Names the next load, and the digest to store with it, which may be empty. */
  void label(String label, String digest) throws SQLException {
    execute(labelling("SET", label, digest));
  }

  /** Begins a transaction that has the label to itself, as it must behind a connection pooler. */
  void beginLoad(String label, String digest) throws SQLException {
    connection.setAutoCommit(false);
    execute(labelling("SET LOCAL", label, digest));
  }

  private static String labelling(String set, String label, String digest) {
    return "%s geoquilt.load_label = %s; %s geoquilt.load_digest = %s"
        .formatted(set, Quoting.literal(label), set, Quoting.literal(digest));
  }
}
