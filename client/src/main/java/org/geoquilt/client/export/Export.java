package org.geoquilt.client.export;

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
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.LongAdder;
import org.geoquilt.client.AtomicFile;
import org.geoquilt.client.ClusterSystems;
import org.geoquilt.client.NullRowMark;
import org.geoquilt.client.ParallelClients;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.export.ExportedShapes;

/** One query, and the form of its result. It runs in a transaction that cannot write. */
public record Export(String sql, ExportFormat format) {
  private static final int FETCHED_ROWS = 4096;

  public Export {
    sql = SingleQuery.of(sql);
  }

  /** Writes a file, which is untouched if anything fails, and says how many rows it has. */
  public long toFile(Connection connection, Path file, RowCounter progress)
      throws IOException, SQLException {
    try (AtomicFile unpublished = new AtomicFile(file);
        OutputStream out = open(unpublished);
        ExportPart part = wholeOutput(out, file.toAbsolutePath().getParent())) {
      long rows = write(connection, part, progress);
      markNullRows(part, unpublished);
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
      try (Closer outputs = Closer.create()) {
        ConcurrentMap<Integer, DecimalRange> ranges = new ConcurrentHashMap<>();
        ExportedShapes shapes = new ExportedShapes();
        List<ExportPart> parts = new ArrayList<>();
        for (AtomicFile file : files) {
          OutputStream out = outputs.register(open(file));
          Path directory = name.toAbsolutePath().getParent();
          parts.add(outputs.register(new ExportPart(format, out, directory, ranges, shapes)));
        }
        AddedDefinitions systems = systemsFor(readers.first());
        readers.inShards(
            sql,
            files.size(),
            (number, reader) -> rows.add(fetch(reader, systems, parts.get(number), progress)));
        ParallelClients.run(parts.size(), number -> parts.get(number).writeSpooled());
        ParallelClients.run(
            parts.size(),
            number -> {
              parts.get(number).finish();
              markNullRows(parts.get(number), files.get(number));
            });
      }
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

  private static OutputStream open(AtomicFile file) throws IOException {
    return new BufferedOutputStream(Files.newOutputStream(file.path()));
  }

  /** Says how many rows it wrote. */
  public long to(Connection connection, OutputStream out, RowCounter progress)
      throws IOException, SQLException {
    MarkingStream marking = new MarkingStream(out);
    try (ExportPart part =
        wholeOutput(
            format == ExportFormat.CSV ? marking : out,
            Path.of(System.getProperty("java.io.tmpdir")))) {
      long rows = write(connection, part, progress);
      marking.finish(part.needsNullRowMark());
      return rows;
    }
  }

  private ExportPart wholeOutput(OutputStream out, Path spoolDirectory) {
    return new ExportPart(
        format, out, spoolDirectory, new ConcurrentHashMap<>(), new ExportedShapes());
  }

  private static void markNullRows(ExportPart finished, AtomicFile file) throws IOException {
    if (finished.needsNullRowMark()) {
      NullRowMark.addTo(file.path());
    }
  }

  private long write(Connection connection, ExportPart part, RowCounter progress)
      throws IOException, SQLException {
    // The driver fetches rows a few at a time only inside a transaction.
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    if (format != ExportFormat.TABLE) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("SET LOCAL geoquilt.keep_row_order = on");
      }
    }
    progress.begin("Querying", RowCounter.UNKNOWN_TOTAL);
    long rows = fetch(connection, systemsFor(connection), part, progress);
    part.writeSpooled();
    part.finish();
    return rows;
  }

  private long fetch(
      Connection connection, AddedDefinitions systems, ExportPart part, RowCounter progress)
      throws IOException, SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(FETCHED_ROWS);
      try (ResultSet result = ExactResults.run(statement, sql, format)) {
        return part.fetch(result, systems, progress);
      }
    }
  }

  private AddedDefinitions systemsFor(Connection connection) throws SQLException {
    return format == ExportFormat.GEOJSON || format == ExportFormat.GEOPARQUET
        ? ClusterSystems.read(connection)
        : AddedDefinitions.NONE;
  }
}
