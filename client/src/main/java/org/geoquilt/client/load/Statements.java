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

  /** Names the next load. */
  void label(String label) throws SQLException {
    execute("SET geoquilt.load_label = " + Quoting.literal(label));
  }
}
