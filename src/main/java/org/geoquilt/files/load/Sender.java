package org.geoquilt.files.load;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.data.Column;
import org.geoquilt.data.SqlException;
import org.geoquilt.files.read.InputFile;
import org.geoquilt.files.read.Row;
import org.geoquilt.files.read.RowVisitor;
import org.postgresql.copy.PGCopyOutputStream;

/** Sends the good rows of some files as one COPY. */
record Sender(Target target, List<Column> columns, BadRows bad, Runnable onRow) {
  private static final QuoteStrategy ALL_BUT_NULL =
      new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int line, int field) {
          return true;
        }

        @Override
        public boolean quoteValue(int line, int field, String value) {
          return true;
        }
      };

  /** How many rows the gateway took. */
  long send(FileLoad load, List<InputFile> files) throws IOException, SQLException {
    PGCopyOutputStream copy = target.copy(columns);
    CsvWriter csv = writer(copy);
    for (InputFile file : files) {
      file.read(visitor(file, new RowFitter(columns, load.srid(), load.makeValid()), csv));
    }
    csv.flush();
    return copy.endCopy();
  }

  /** Sends rows that have been fitted already. */
  static void send(Target target, List<Column> columns, List<String[]> rows)
      throws IOException, SQLException {
    PGCopyOutputStream copy = target.copy(columns);
    CsvWriter csv = writer(copy);
    rows.forEach(csv::writeRecord);
    csv.flush();
    copy.endCopy();
  }

  /** Never to be closed, since that would end the COPY as if it were complete. */
  private static CsvWriter writer(PGCopyOutputStream copy) {
    return CsvWriter.builder().quoteStrategy(ALL_BUT_NULL).build(copy);
  }

  private RowVisitor visitor(InputFile file, RowFitter fitter, CsvWriter csv) {
    return new RowVisitor() {
      @Override
      public void heading(List<Column> fields, boolean located) {
        fitter.heading(fields, located);
      }

      @Override
      public void row(Row row) {
        onRow.run();
        try {
          csv.writeRecord(fitter.fit(row));
        } catch (SqlException e) {
          bad.add(file.path(), row, e);
        } catch (UncheckedIOException e) {
          throw new IllegalStateException("the load broke off, and nothing was loaded", e);
        }
      }
    };
  }
}
