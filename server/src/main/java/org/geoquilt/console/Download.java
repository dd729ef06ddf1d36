package org.geoquilt.console;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.export.GeoJsonOutput;
import org.geoquilt.export.RowWriter;
import org.geoquilt.session.statement.StatementResult;

/** All the rows of one query, as a file. */
final class Download {
  private Download() {}

  static void send(ConsoleSession session, ConsoleRequest request) throws IOException {
    String format = request.parameter("format");
    if (!format.equals("csv") && !format.equals("geojson")) {
      throw ConsoleRequest.invalid("the format must be csv or geojson");
    }
    StatementResult.Rows rows = session.query(request.text());
    try (BatchSource _ = rows.source()) {
      // Most errors come before the first batch, while they can still be explained.
      Batch batch = session.next(rows);
      OutputStream out = request.stream("application/octet-stream");
      RowWriter file =
          format.equals("csv")
              ? new SpreadsheetOutput(rows.columns(), out)
              : new GeoJsonOutput(rows.columns(), session.addedSystems(), out);
      for (; batch != null; batch = session.next(rows)) {
        Batch flat = batch.flat();
        var _ = session.withSettings(() -> write(flat, file));
      }
      file.finish();
    } catch (UncheckedIOException broken) {
      throw broken.getCause();
    }
  }

  /** Returns the number of rows. */
  private static int write(Batch rows, RowWriter file) {
    try {
      for (int row = 0; row < rows.size(); row++) {
        file.row(values(rows, row));
      }
      return rows.size();
    } catch (IOException broken) {
      throw new UncheckedIOException(broken);
    }
  }

  private static List<Object> values(Batch batch, int row) {
    return batch.columns().stream().map(column -> column.get(row)).toList();
  }
}
