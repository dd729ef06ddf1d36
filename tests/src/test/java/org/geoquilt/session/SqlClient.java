package org.geoquilt.session;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A connection that takes SQL as it is typed, and gives rows as {@code psql -At} prints them. */
public record SqlClient(Connection connection) implements AutoCloseable {
  /** Runs for hours over the table that {@link #createNumbers} makes. */
  public static final String ENDLESS =
      "SELECT count(*) FROM numbers a, numbers b, numbers c WHERE a.n + b.n + c.n < 0";

  /** The rows of the first result, if it has any. */
  public List<String> run(String sql) throws SQLException {
    return run(sql, false);
  }

  /** The same, followed by the statement's notices. */
  public List<String> runWithNotices(String sql) throws SQLException {
    return run(sql, true);
  }

  private List<String> run(String sql, boolean withNotices) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      while (rows != null && rows.next()) {
        StringJoiner line = new StringJoiner("|");
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          line.add(rows.getString(column) == null ? "" : rows.getString(column));
        }
        lines.add(line.toString());
      }
      if (withNotices && statement.getWarnings() != null) {
        statement.getWarnings().forEach(notice -> lines.add(notice.getMessage()));
      }
    }
    return lines;
  }

  /** Whether a query gives exactly these rows, for use as a condition to wait for. */
  public boolean sees(String sql, String... rows) {
    try {
      return run(sql).equals(List.of(rows));
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }

  /** The SQLSTATE of a statement that must fail. */
  public String failure(String sql) {
    return catchThrowableOfType(SQLException.class, () -> run(sql)).getSQLState();
  }

  public CopyManager copying() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  public long copy(String table, String csv) throws SQLException {
    try {
      return copying().copyIn("COPY " + table + " FROM STDIN CSV", new StringReader(csv));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The table {@code numbers}, with n from 0 to 19,999. */
  public void createNumbers() throws SQLException {
    run("CREATE TABLE numbers (n integer)");
    copy(
        "numbers",
        IntStream.range(0, 20_000).mapToObj(n -> n + "\n").collect(Collectors.joining()));
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
