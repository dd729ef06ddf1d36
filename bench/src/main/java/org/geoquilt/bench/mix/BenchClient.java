package org.geoquilt.bench.mix;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.util.PSQLState;

/** One connection, for one thread. */
public final class BenchClient implements AutoCloseable {
  /** Rows as CSV, with a header. */
  public interface Csv {
    void writeTo(OutputStream out) throws IOException;
  }

  private final Connection connection;

  public BenchClient(Connection connection) {
    this.connection = connection;
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs a statement that changes rows, and returns how many it changed. */
  public int update(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }

  /** A query's rows as the server prints them, with NULL as the empty string. */
  public List<List<String>> rows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int columns = result.getMetaData().getColumnCount();
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>(columns);
        for (int column = 1; column <= columns; column++) {
          row.add(Objects.toString(result.getString(column), ""));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  /** A query's rows as {@code psql -At} prints them. */
  public String answer(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int columns = result.getMetaData().getColumnCount();
      // A list of values for each row would give the collector millions of objects to copy.
      StringBuilder text = new StringBuilder();
      while (result.next()) {
        for (int column = 1; column <= columns; column++) {
          text.append(Objects.toString(result.getString(column), ""));
          text.append(column < columns ? '|' : '\n');
        }
      }
      return text.toString();
    }
  }

  /**
   * Runs a query, and reads every row of its answer without keeping any. For a query, the driver
   * holds all rows as several objects each, and Atlas at scale 1 gives millions a second. For an
   * update it drops each row as it arrives, and complains only after the last.
   */
  public void receiveAndDiscard(String sql) throws SQLException {
    // In the extended protocol, the driver would ask for the first row alone.
    Preconditions.checkState(
        connection.unwrap(PGConnection.class).getPreferQueryMode() == PreferQueryMode.SIMPLE);
    try {
      update(sql);
    } catch (SQLException e) {
      if (!PSQLState.TOO_MANY_RESULTS.getState().equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  /** The value of a query that gives one integer. */
  public long number(String sql) throws SQLException {
    return Long.parseLong(rows(sql).getFirst().getFirst());
  }

  /** Loads what {@link Atlas#writeCsv} writes, as one atomic load. */
  void copy(Atlas atlas, AtlasTable table, long part, long parts, LongConsumer progress)
      throws SQLException {
    copy(table.sqlName(), out -> atlas.writeCsv(table, part, parts, out, progress));
  }

  /** Loads rows by {@code COPY}. */
  public void copy(String table, Csv rows) throws SQLException {
    PGCopyOutputStream out =
        new PGCopyOutputStream(
            connection.unwrap(PGConnection.class), "COPY " + table + " FROM STDIN CSV HEADER");
    try {
      rows.writeTo(out);
    } catch (IOException e) {
      throw e.getCause() instanceof SQLException refusal ? refusal : new SQLException(e);
    }
    out.endCopy();
  }

  /** The input of a {@code COPY ... FROM STDIN}. Closing it ends the load. */
  public OutputStream copyIn(String sql) throws SQLException {
    return new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql);
  }

  /** The rows of a {@code COPY ... TO STDOUT}, which come only as fast as they are read. */
  public CopyOut copyOut(String sql) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
  }

  /** Asks the server to cancel the running statement. For another thread. */
  public void cancel() throws SQLException {
    connection.unwrap(PGConnection.class).cancelQuery();
  }

  /** Closes the socket without a word. For another thread. */
  public void abort() throws SQLException {
    connection.abort(Runnable::run);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
