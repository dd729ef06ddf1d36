package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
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
import java.util.concurrent.atomic.LongAdder;
import org.geoquilt.client.AtomicFile;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.RowWriter;
import org.postgresql.jdbc.PgResultSet;

/** One query, and the form of its result. It runs in a transaction that cannot write. */
public record Export(String sql, ExportFormat format) {
  private static final int FETCHED_ROWS = 4096;

  public Export {
    sql = SingleQuery.of(sql);
  }

  /** Writes a file, which is untouched if anything fails, and says how many rows it has. */
  public long toFile(Connection connection, Path file, RowCounter progress)
      throws IOException, SQLException {
    try (AtomicFile unpublished = new AtomicFile(file)) {
      begin(connection, progress);
      long rows = fill(unpublished, connection, progress);
      unpublished.publish();
      return rows;
    }
  }

  /**
   * Writes a file for each reader, named as by {@link #numbered}, and says how many rows they have
   * together. None is touched until all are complete.
   */
  public long toFiles(SnapshotReaders readers, Path name, RowCounter progress)
      throws IOException, SQLException, InterruptedException {
    List<AtomicFile> files = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      while (files.size() < readers.count()) {
        files.add(new AtomicFile(numbered(name, files.size() + 1, readers.count())));
        closer.register(files.getLast()::close);
      }
      progress.begin("Querying", RowCounter.UNKNOWN_TOTAL);
      LongAdder rows = new LongAdder();
      readers.inShards(
          sql,
          files.size(),
          (number, reader) -> rows.add(fill(files.get(number), reader, progress)));
      AtomicFile.publishAll(files);
      return rows.sum();
    }
  }

  /** Such as {@code name-03-of-16.csv}, so that a smaller export cannot be mixed with a larger. */
  public static Path numbered(Path name, int number, int count) {
    String extension = MoreFiles.getFileExtension(name);
    return name.resolveSibling(
        "%s-%s-of-%d%s"
            .formatted(
                MoreFiles.getNameWithoutExtension(name),
                Strings.padStart(Integer.toString(number), Integer.toString(count).length(), '0'),
                count,
                extension.isEmpty() ? "" : "." + extension));
  }

  private long fill(AtomicFile file, Connection connection, RowCounter progress)
      throws IOException, SQLException {
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file.path()))) {
      return run(connection, out, progress);
    }
  }

  /** Says how many rows it wrote. */
  public long to(Connection connection, OutputStream out, RowCounter progress)
      throws IOException, SQLException {
    begin(connection, progress);
    return run(connection, out, progress);
  }

  private static void begin(Connection connection, RowCounter progress) throws SQLException {
    // The driver fetches rows a few at a time only inside a transaction.
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    progress.begin("Querying", RowCounter.UNKNOWN_TOTAL);
  }

  private long run(Connection connection, OutputStream out, RowCounter progress)
      throws IOException, SQLException {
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
        values.add(text == null ? null : stored(column.type(), text));
      }
      writer.row(values);
      progress.row();
    }
    writer.finish();
    return rows;
  }

  /** A result may hold what the rules for input would refuse or change. */
  private static Object stored(Type type, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return StoredValues.parse(type, bytes, 0, bytes.length);
  }

  private static List<Column> columns(ResultSet result) throws SQLException {
    List<Column> columns = new ArrayList<>();
    for (int at = 1; at <= result.getMetaData().getColumnCount(); at++) {
      int oid = result.unwrap(PgResultSet.class).getColumnOID(at);
      Type type =
          Arrays.stream(Type.values())
              .filter(each -> each.oid() == oid && each != Type.RECORD && each != Type.RECORD_ARRAY)
              .findFirst()
              .map(Type::lasting)
              .orElse(Type.TEXT);
      columns.add(new Column(result.getMetaData().getColumnLabel(at), type));
    }
    return columns;
  }
}
