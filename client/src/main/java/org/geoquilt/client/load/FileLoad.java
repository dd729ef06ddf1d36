package org.geoquilt.client.load;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.data.type.Column;

/**
 * One atomic load of some files into a table, which is created if there is none.
 *
 * @param srid of a new table, and of a column that takes any
 * @param replace whether the table's present rows go
 * @param rejects where bad rows go; if null, the first one ends the load
 * @param label names the load, so that it happens at most once
 */
public record FileLoad(
    String table,
    List<InputFile> files,
    int srid,
    boolean replace,
    boolean makeValid,
    Path rejects,
    String label) {
  public FileLoad {
    requireLabel(label);
  }

  /** To a gateway an empty label is none. */
  static void requireLabel(String label) {
    if (label.isEmpty()) {
      throw new IllegalArgumentException("--label must not be empty");
    }
  }

  /** What became of a load that did not fail. */
  public sealed interface Outcome {}

  /** The columns are those of a table that was created, each as its name and type; or else none. */
  public record Loaded(long rows, long rejected, List<String> created) implements Outcome {}

  /** The same load had been committed before, so nothing changed. */
  public record Repeated() implements Outcome {}

  /** The answer to COMMIT was lost. */
  public record InDoubt(String reason) implements Outcome {}

  /** If this throws, nothing was loaded, and the connection is good only for closing. */
  public Outcome run(Connection connection, RowCounter progress) throws IOException, SQLException {
    // The rows are sent all the same: only the server can tell a retry from another load.
    boolean repeats = isCommitted(connection);
    TargetTable target = new TargetTable(connection, table);
    List<Column> columns = target.columns();
    long total = RowCounter.UNKNOWN_TOTAL;
    boolean creates = columns.isEmpty();
    if (creates) {
      progress.begin("Reading", RowCounter.UNKNOWN_TOTAL);
      SchemaInference inference = new SchemaInference(files, progress);
      columns = inference.columns(srid);
      total = inference.rows();
    }
    begin(connection);
    if (creates) {
      target.create(columns);
    }
    // Also a new table, so that a retry, which finds it there, sends the same.
    if (replace) {
      target.truncate();
    }
    progress.begin("Loading", total);
    try (BadRows bad = new BadRows(rejects)) {
      long rows =
          new RowSender(target, columns, bad, progress::row)
              .send(this, files, ColumnNaming.of(columns));
      Loaded loaded = new Loaded(rows, bad.publish(), creates ? described(columns) : List.of());
      return commit(connection, repeats ? new Repeated() : loaded);
    }
  }

  /**
   * Creates the table, empty, if there is none.
   *
   * @return its columns if it was created, as in {@link Loaded}
   */
  public List<String> createTable(Connection connection, RowCounter progress) throws SQLException {
    TargetTable target = new TargetTable(connection, table);
    if (!target.columns().isEmpty()) {
      return List.of();
    }
    progress.begin("Reading", RowCounter.UNKNOWN_TOTAL);
    List<Column> columns = new SchemaInference(files, progress).columns(srid);
    target.create(columns);
    return described(columns);
  }

  /** The same rows as one machine's part of a {@link BulkLoad}, into a table that exists. */
  public FileRowSource source(Connection connection, int writers, int machines)
      throws SQLException {
    List<Column> columns = new TargetTable(connection, table).columns();
    if (columns.isEmpty()) {
      throw new IllegalArgumentException(
          "create the table " + table + " first: one machine's files may not show all its types");
    }
    return new FileRowSource(this, columns, writers, machines);
  }

  private static List<String> described(List<Column> columns) {
    return columns.stream().map(each -> each.name() + " " + TargetTable.written(each)).toList();
  }

  private boolean isCommitted(Connection connection) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT 1 FROM system.loads WHERE label = ? AND state = 'committed'")) {
      query.setString(1, label);
      try (ResultSet rows = query.executeQuery()) {
        return rows.next();
      }
    }
  }

  private void begin(Connection connection) throws SQLException {
    new Statements(connection).label(label);
    connection.setAutoCommit(false);
  }

  private static Outcome commit(Connection connection, Outcome outcome) throws SQLException {
    try {
      connection.commit();
      return outcome;
    } catch (SQLException e) {
      // A lost connection, a gateway that stops, or PostgreSQL's "completion unknown".
      if (Objects.toString(e.getSQLState(), "").matches("08...|57P0.|40003")) {
        return new InDoubt(e.getMessage());
      }
      throw e;
    }
  }
}
