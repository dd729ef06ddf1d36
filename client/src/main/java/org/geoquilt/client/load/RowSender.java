package org.geoquilt.client.load;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.geoquilt.client.read.CsvBlock;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;

/** Sends the good rows of some files. */
record RowSender(TargetTable target, TargetColumns columns, BadRows bad, Runnable onRow) {
  private record BadRow(InputRow row, SqlException reason) {}

  /**
   * A batch of rows, ready to be sent.
   *
   * @param failure what ends the load after these rows, or null
   */
  @SuppressWarnings("ArrayRecordComponent") // It is only handed over, and never compared.
  private record Fitted(int rows, byte[] lines, List<BadRow> badRows, RuntimeException failure) {}

  /** How many rows the gateway took. */
  long send(FileLoad load, List<InputFile> files, ColumnNaming naming)
      throws IOException, SQLException {
    CsvCopy copy = new CsvCopy(target, columns.all());
    for (InputFile file : files) {
      ParallelRowReader.read(file, stages(file, new RowFitter(load, file, columns, naming), copy));
    }
    return copy.end();
  }

  /** Sends rows that have been fitted already. */
  static void send(TargetTable target, List<Column> columns, List<String[]> rows)
      throws IOException, SQLException {
    CsvCopy copy = new CsvCopy(target, columns);
    for (String[] row : rows) {
      StringBuilder line = new StringBuilder();
      CsvCopy.encode(row, line);
      copy.write(line.toString().getBytes(StandardCharsets.UTF_8));
    }
    copy.end();
  }

  private ParallelRowReader.Stages<Fitted> stages(InputFile file, RowFitter fitter, CsvCopy copy) {
    return new ParallelRowReader.Stages<>() {
      @Override
      public void heading(Heading heading) {
        fitter.heading(heading);
        copy.fill(fitter.filled());
      }

      @Override
      public Function<List<InputRow>, Fitted> task() {
        return rows -> fit(fitter, rows);
      }

      @Override
      public Function<CsvBlock, Optional<Fitted>> plainTask() {
        return block -> {
          PlainBlockFitter plain = new PlainBlockFitter(fitter, file.hints());
          return plain.fit(block)
              ? Optional.of(new Fitted(plain.rows(), plain.lines(), List.of(), null))
              : Optional.empty();
        };
      }

      @Override
      public void accept(Fitted fitted) {
        fitted.badRows.forEach(each -> bad.add(file.name(), each.row, each.reason));
        if (fitted.failure != null) {
          throw fitted.failure;
        }
        copy.write(fitted.lines);
        for (int row = 0; row < fitted.rows; row++) {
          onRow.run();
        }
      }
    };
  }

  private static Fitted fit(RowFitter fitter, List<InputRow> rows) {
    StringBuilder lines = new StringBuilder();
    List<BadRow> badRows = new ArrayList<>();
    for (InputRow row : rows) {
      try {
        CsvCopy.encode(fitter.fit(row), lines);
      } catch (SqlException reason) {
        badRows.add(new BadRow(row, reason));
      } catch (RuntimeException failure) {
        return new Fitted(0, new byte[0], badRows, failure);
      }
    }
    return new Fitted(
        rows.size(), lines.toString().getBytes(StandardCharsets.UTF_8), badRows, null);
  }
}
