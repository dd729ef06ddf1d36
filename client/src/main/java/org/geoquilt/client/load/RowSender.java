package org.geoquilt.client.load;

import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;

/** Sends the good rows of some files. */
final class RowSender {
  record BadRow(InputRow row, SqlException reason) {}

  /**
   * A batch of rows, ready to be sent.
   *
   * @param rows how many it has, good or bad
   * @param block the bytes of the good rows, or null if they are few and given as texts
   * @param failure what ends the load after these rows, or null
   */
  @SuppressWarnings("ArrayRecordComponent") // It is only handed over, and never compared.
  record Fitted(
      int rows,
      byte[] block,
      List<String[]> texts,
      List<BadRow> badRows,
      RuntimeException failure) {}

  /** Fewer rows than this make no block of their own. */
  private static final int LEAST_ROWS = 16;

  private final FileLoad load;
  private final TargetColumns columns;
  private final ColumnNaming naming;
  private final BadRows bad;
  private final LongConsumer onRows;
  private final BlockCopy copy;

  /** Begins the COPY. */
  RowSender(
      FileLoad load,
      TargetTable target,
      TargetColumns columns,
      ColumnNaming naming,
      BadRows bad,
      LongConsumer onRows)
      throws SQLException {
    this.load = load;
    this.columns = columns;
    this.naming = naming;
    this.bad = bad;
    this.onRows = onRows;
    copy = new BlockCopy(target, columns.all());
  }

  /** How many rows the gateway took. */
  long send(List<InputFile> files) throws SQLException {
    files.forEach(file -> ParallelRowReader.read(file, stages(file)));
    return end();
  }

  long end() throws SQLException {
    return copy.end();
  }

  void cancel() throws SQLException {
    copy.cancel();
  }

  /** Sends rows that have been fitted already. */
  static void send(TargetTable target, List<Column> columns, List<String[]> rows)
      throws SQLException {
    BlockCopy copy = new BlockCopy(target, columns);
    rows.forEach(copy::add);
    copy.end();
  }

  /** Returns what sends the next file. */
  ParallelRowReader.Stages<Fitted> stages(InputFile file) {
    RowFitter fitter = new RowFitter(load, file, columns, naming);
    return new ParallelRowReader.Stages<>() {
      @Override
      public void heading(Heading heading) {
        fitter.heading(heading);
        copy.fill(fitter.filled());
      }

      @Override
      public Function<ParsedRows, Fitted> task() {
        return rows -> fit(fitter, rows, file);
      }

      @Override
      public void accept(Fitted fitted) {
        fitted.badRows.forEach(each -> bad.add(file.name(), each.row, each.reason));
        if (fitted.failure != null) {
          throw fitted.failure;
        } else if (fitted.block != null) {
          copy.write(fitted.block);
        }
        fitted.texts.forEach(copy::add);
        onRows.accept(fitted.rows);
      }

      @Override
      public void unwantedEnd(InputRow row) {
        fitter.requireWhole(row);
      }
    };
  }

  static Fitted fit(RowFitter fitter, ParsedRows rows, InputFile file) {
    Fitted fitted = rows.hasColumns() ? fitByColumn(fitter, rows, file) : null;
    return fitted != null ? fitted : fitByRow(fitter, rows.rows());
  }

  /** Returns null if a row fails the whole load, or many are bad. Their order then matters. */
  private static Fitted fitByColumn(RowFitter fitter, ParsedRows rows, InputFile file) {
    try {
      ColumnFitter columns = new ColumnFitter(fitter, rows, file.hints());
      ColumnBlock block = columns.fit();
      BitSet bad = columns.badRows();
      if (bad.isEmpty()) {
        return new Fitted(rows.size(), block.toBytes(), List.of(), List.of(), null);
      }
      Fitted refused = fitByRow(fitter, rows.take(bad.stream().toArray()).rows());
      int[] good = IntStream.range(0, rows.size()).filter(row -> !bad.get(row)).toArray();
      if (refused.badRows.size() + good.length < rows.size() || good.length == 0) {
        return null;
      }
      columns = new ColumnFitter(fitter, rows.take(good), file.hints());
      block = columns.fit();
      return columns.badRows().isEmpty()
          ? new Fitted(rows.size(), block.toBytes(), List.of(), refused.badRows, null)
          : null;
    } catch (IllegalArgumentException | UncheckedIOException _) {
      return null;
    }
  }

  static Fitted fitByRow(RowFitter fitter, List<InputRow> rows) {
    List<String[]> texts = new ArrayList<>();
    List<BadRow> badRows = new ArrayList<>();
    for (int at = 0; at < rows.size(); at++) {
      try {
        texts.add(fitter.fit(rows.get(at)));
      } catch (SqlException reason) {
        badRows.add(new BadRow(rows.get(at), reason));
      } catch (RuntimeException failure) {
        return new Fitted(0, null, List.of(), badRows, failure);
      }
    }
    return texts.size() < LEAST_ROWS
        ? new Fitted(rows.size(), null, texts, badRows, null)
        : new Fitted(rows.size(), BlockCopy.ofTexts(texts).toBytes(), List.of(), badRows, null);
  }
}
