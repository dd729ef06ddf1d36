package org.geoquilt.peers.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;

/**
 * A connection on which a real driver opens transactions unasked, and ends them by its own calls.
 */
interface Driver extends AutoCloseable {
  String ERROR = "error ";

  /**
   * The first column of the rows, or the number of rows changed, or {@link #ERROR} and a SQLSTATE.
   * COMMIT and ROLLBACK stand for the driver's methods.
   */
  String run(String sql) throws IOException;

  @Override
  void close() throws SQLException;

  record Jdbc(Connection connection) implements Driver {
    Jdbc(String url) throws SQLException {
      this(DriverManager.getConnection(url));
      connection.setAutoCommit(false);
    }

    @Override
    public String run(String sql) {
      try (Statement statement = connection.createStatement()) {
        StringJoiner answer = new StringJoiner(" ");
        if (sql.equals("COMMIT")) {
          connection.commit();
        } else if (sql.equals("ROLLBACK")) {
          connection.rollback();
        } else if (statement.execute(sql)) {
          for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
            answer.add(rows.getString(1));
          }
        } else {
          answer.add(Integer.toString(statement.getUpdateCount()));
        }
        return answer.toString();
      } catch (SQLException e) {
        return ERROR + e.getSQLState();
      }
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }

  /** It prepares the statements that recur. */
  final class Psycopg implements Driver {
    private static final String RELAY =
        """
        import sys, psycopg
        connection = psycopg.connect(sys.argv[1])
        ends = {"COMMIT": connection.commit, "ROLLBACK": connection.rollback}
        for sql in map(str.strip, sys.stdin):
            try:
                cursor = ends[sql]() if sql in ends else connection.execute(sql)
                values = [] if not cursor else [row[0] for row in cursor] if cursor.description else [cursor.rowcount]
            except psycopg.Error as error:
                values = ["error", error.sqlstate]
            print(*values, flush=True)
        """;

    private final Process process;
    private final PrintStream statements;
    private final BufferedReader answers;

    Psycopg(String url) throws IOException {
      process =
          new ProcessBuilder("/usr/bin/python3", "-c", RELAY, url.replaceFirst("jdbc:", ""))
              .redirectErrorStream(true)
              .start();
      statements = new PrintStream(process.getOutputStream(), true, UTF_8);
      answers = process.inputReader(UTF_8);
    }

    @Override
    public String run(String sql) throws IOException {
      statements.println(sql);
      return answers.readLine();
    }

    @Override
    public void close() {
      process.destroy();
    }
  }
}
