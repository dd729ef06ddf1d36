package org.geoquilt.client.export;

import com.google.common.base.Strings;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.geoquilt.client.AtomicFile;
import org.geoquilt.client.ClusterSystems;
import org.geoquilt.client.NullRowMark;
import org.geoquilt.client.ParallelClients;
import org.geoquilt.client.RowCounter;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.ExportedShapes;

/**
 * One query, and the form of its result. It runs in a transaction that cannot write. Rows are
 * written as they come, unless they wait in a spool: to be counted for several files, or because
 * Parquet needs the scale of a {@code numeric} that declares none.
 */
public record Export(String sql, ExportFormat format) {
  /** What was written, and whether each output needs a {@link NullRowMark}. */
  private record Written(long rows, List<Boolean> needMarks) {}

  public Export {
    sql = SingleQuery.of(sql);
  }

  /** Writes a file, which is untouched if anything fails, and says how many rows it has. */
  public long toFile(Connection connection, Path file, RowCounter progress)
      throws IOException, SQLException {
    return toFiles(connection, List.of(file), progress);
  }

  /**
   * Writes so many files, named as by {@link #numbered}, and says how many rows they have together.
   * Each has an equal share, and in the order of their names they have the rows of {@link #toFile}.
   * None is touched until all are complete.
   */
  public long toFiles(Connection connection, Path name, int count, RowCounter progress)
      throws IOException, SQLException {
    return toFiles(
        connection,
        IntStream.rangeClosed(1, count).mapToObj(number -> numbered(name, number, count)).toList(),
        progress);
  }

  private long toFiles(Connection connection, List<Path> names, RowCounter progress)
      throws IOException, SQLException {
    List<AtomicFile> files = new ArrayList<>();
    try (Closer unpublished = Closer.create()) {
      for (Path name : names) {
        files.add(new AtomicFile(name));
        unpublished.register(files.getLast()::close);
      }
      Written written;
      try (Closer streams = Closer.create()) {
        List<OutputStream> outputs = new ArrayList<>();
        for (AtomicFile file : files) {
          outputs.add(
              streams.register(new BufferedOutputStream(Files.newOutputStream(file.path()))));
        }
        written =
            write(connection, outputs, names.getFirst().toAbsolutePath().getParent(), progress);
      }
      for (int number = 0; number < files.size(); number++) {
        if (written.needMarks.get(number)) {
          NullRowMark.addTo(files.get(number).path());
        }
      }
      AtomicFile.publishAll(files);
      return written.rows;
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

  /** Says how many rows it wrote. */
  public long to(Connection connection, OutputStream out, RowCounter progress)
      throws IOException, SQLException {
    MarkingStream marking = new MarkingStream(out);
    Written written =
        write(
            connection,
            List.of(format == ExportFormat.CSV ? marking : out),
            Path.of(System.getProperty("java.io.tmpdir")),
            progress);
    marking.finish(written.needMarks.getFirst());
    return written.rows;
  }

  private Written write(
      Connection connection, List<OutputStream> outputs, Path spoolDirectory, RowCounter progress)
      throws IOException, SQLException {
    begin(connection, outputs.size() > 1);
    progress.begin("Querying", RowCounter.UNKNOWN_TOTAL);
    AddedDefinitions systems =
        format == ExportFormat.GEOJSON || format == ExportFormat.GEOPARQUET
            ? ClusterSystems.read(connection)
            : AddedDefinitions.NONE;
    try (ResultBlocks result = new ResultBlocks(connection)) {
      result.start(sql, format == ExportFormat.TABLE && outputs.size() == 1);
      Map<Integer, DecimalRange> ranges = new HashMap<>(result.declaredRanges());
      List<Integer> measured = undeclaredNumerics(result);
      try (ResultSpool spool =
          outputs.size() == 1 && measured.isEmpty() ? null : new ResultSpool(spoolDirectory)) {
        if (!measured.isEmpty()) {
          measure(spool, result, measured, ranges, progress);
        }
        ExportedShapes shapes = new ExportedShapes();
        List<BlockWriter> writers = new ArrayList<>();
        for (OutputStream out : outputs) {
          writers.add(format.open(result.columns(), ranges, systems, shapes, out));
        }
        long rows;
        if (spool == null) {
          rows = stream(result, writers.getFirst(), progress);
        } else {
          long written = measured.isEmpty() ? fill(spool, result, writers, progress) : 0;
          rows = deal(spool, written, result, writers, progress);
        }
        for (int number = 0; number < writers.size(); number++) {
          writers.get(number).finish();
          outputs.get(number).flush();
        }
        return new Written(rows, writers.stream().map(BlockWriter::needsNullRowMark).toList());
      }
    }
  }

  private static void begin(Connection connection, boolean isDivided) throws SQLException {
    // The driver fetches rows a few at a time only inside a transaction.
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    if (isDivided) {
      try (Statement statement = connection.createStatement()) {
        // A role's default may be a shard.
        statement.execute("SET LOCAL geoquilt.result_shard = ''");
      }
    }
  }

  private List<Integer> undeclaredNumerics(ResultBlocks result) {
    return IntStream.range(0, format == ExportFormat.GEOPARQUET ? result.columns().size() : 0)
        .filter(
            at ->
                result.columns().get(at).type() == Type.NUMERIC
                    && !result.declaredRanges().containsKey(at))
        .boxed()
        .toList();
  }

  private static long stream(ResultBlocks result, BlockWriter writer, RowCounter progress)
      throws IOException, SQLException {
    long rows = 0;
    for (byte[] frame = result.next(); frame != null; frame = result.next()) {
      ColumnBlock block = result.parse(frame);
      writer.write(block);
      progress.add(block.rows());
      rows += block.rows();
    }
    writer.endRows();
    return rows;
  }

  /** It adds the ranges of the measured columns to the others. */
  private static void measure(
      ResultSpool spool,
      ResultBlocks result,
      List<Integer> measured,
      Map<Integer, DecimalRange> ranges,
      RowCounter progress)
      throws IOException, SQLException {
    measured.forEach(at -> ranges.put(at, DecimalRange.NONE));
    for (byte[] frame = result.next(); frame != null; frame = result.next()) {
      spool.add(frame);
      ColumnBlock block = result.parse(frame);
      measured.forEach(
          at -> ranges.merge(at, DecimalRange.of(block.columns().get(at)), DecimalRange::union));
      progress.add(ColumnBlock.rowsOf(frame));
    }
  }

  /**
   * The first writer takes meanwhile the rows that are surely its own, and their number is
   * returned. That has the JIT compile the writers before several threads contend for its counters.
   */
  private static long fill(
      ResultSpool spool, ResultBlocks result, List<BlockWriter> writers, RowCounter progress)
      throws IOException, SQLException {
    long written = 0;
    for (byte[] frame = result.next(); frame != null; frame = result.next()) {
      spool.add(frame);
      progress.add(ColumnBlock.rowsOf(frame));
      long sure = spool.startOfBlockAt(spool.rows() / writers.size());
      spool.replay(written, sure, result::parse, writers.getFirst(), RowCounter.SILENT);
      written = sure;
    }
    return written;
  }

  /** Each writer gets one run of the rows, and each core one writer at a time. */
  private static long deal(
      ResultSpool spool,
      long written,
      ResultBlocks result,
      List<BlockWriter> writers,
      RowCounter progress)
      throws IOException, SQLException {
    progress.begin("Writing", spool.rows() - written);
    AtomicInteger next = new AtomicInteger();
    int count = writers.size();
    try {
      ParallelClients.run(
          Math.min(count, Runtime.getRuntime().availableProcessors()),
          _ -> {
            for (int number = next.getAndIncrement();
                number < count;
                number = next.getAndIncrement()) {
              long from = number == 0 ? written : Math.ceilDiv(spool.rows() * number, count);
              long to = Math.ceilDiv(spool.rows() * (number + 1), count);
              spool.replay(from, to, result::parse, writers.get(number), progress);
              writers.get(number).endRows();
            }
          });
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the export was interrupted");
    }
    return spool.rows();
  }
}
