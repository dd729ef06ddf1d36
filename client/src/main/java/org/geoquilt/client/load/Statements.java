package org.geoquilt.client.load;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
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

  /** The first value of each row of a query. */
  List<String> texts(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<String> texts = new ArrayList<>();
      while (rows.next()) {
        texts.add(rows.getString(1));
      }
      return texts;
    }
  }

  /** Begins a transaction under a label. The digest is stored with it, and may be empty. */
  void beginLoad(String label, String digest) throws SQLException {
    connection.setAutoCommit(false);
    execute(labelling(label, digest));
  }

  /** Gives the open transaction the digest that is to be stored with its label. */
  void setDigest(String digest) throws SQLException {
    execute("SET LOCAL geoquilt.load_digest = " + Quoting.literal(digest));
  }

  /**
   * Runs a statement as a load of its own. It is sent with its label, as one implicit transaction.
   */
  void executeAsLoad(String label, String digest, String sql) throws SQLException {
    execute(labelling(label, digest) + "; " + sql);
  }

  /** A label never outlives its transaction, since a pooler would hand it to another client. */
  private static String labelling(String label, String digest) {
    return "SET LOCAL geoquilt.load_label = %s; SET LOCAL geoquilt.load_digest = %s"
        .formatted(Quoting.literal(label), Quoting.literal(digest));
  }
}
