package org.geoquilt.client.export;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.client.AtomicFile;
import org.geoquilt.client.RowCounter;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.RowWriter;
import org.postgresql.jdbc.PgResultSet;

/** One query, and the form of its result. It runs in a transaction that cannot write. */
public record Export(String sql, ExportFormat format) {
  private static final int FETCHED_ROWS = 4096;

  /** Writes a file, which is untouched if anything fails, and says how many rows it has. */
  public long toFile(Connection connection, Path file, RowCounter progress)
      throws IOException, SQLException {
    try (AtomicFile unpublished = new AtomicFile(file)) {
      long rows;
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(unpublished.path()))) {
        rows = to(connection, out, progress);
      }
      unpublished.publish();
      return rows;
    }
  }

  /** Says how many rows it wrote. */
  public long to(Connection connection, OutputStream out, RowCounter progress)
      throws IOException, SQLException {
    // The driver fetches rows a few at a time only inside a transaction.
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    progress.begin("Querying", RowCounter.UNKNOWN_TOTAL);
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(FETCHED_ROWS);
      try (ResultSet result = statement.executeQuery(sql)) {
        return write(result, out, progress);
      }
    }
  }

  private long write(ResultSet result, OutputStream out, RowCounter progress)
      throws IOException, SQLException {
    List<Column> columns = columns(result);
    RowWriter writer = format.open(columns, out);
    long rows = 0;
    for (; result.next(); rows++) {
      List<Object> values = new ArrayList<>(columns.size());
      for (Column column : columns) {
        String text = result.getString(values.size() + 1);
        values.add(text == null ? null : TextFormat.parse(column.type(), text));
      }
      writer.row(values);
      progress.row();
    }
    writer.finish();
    return rows;
  }

  private static List<Column> columns(ResultSet result) throws SQLException {
    List<Column> columns = new ArrayList<>();
    for (int at = 1; at <= result.getMetaData().getColumnCount(); at++) {
      int oid = result.unwrap(PgResultSet.class).getColumnOID(at);
      Type type =
          Arrays.stream(Type.values())
              .filter(each -> each.oid() == oid && each != Type.RECORD && each != Type.RECORD_ARRAY)
              .findFirst()
              .orElse(Type.TEXT);
      columns.add(new Column(result.getMetaData().getColumnLabel(at), type));
    }
    return columns;
  }
}
