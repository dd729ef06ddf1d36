package org.geoquilt.client.load;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.data.type.Column;
import org.postgresql.copy.PGCopyOutputStream;

/** Rows on their way into a table, in one COPY for as long as they fill the same columns. */
final class CsvCopy {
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

  private final TargetTable target;
  private List<Column> columns;
  private PGCopyOutputStream copy;

  /** Never closed, since that would end the COPY as if it were complete. */
  private CsvWriter csv;

  private long taken;

  CsvCopy(TargetTable target, List<Column> columns) throws SQLException {
    this.target = target;
    begin(columns);
  }

  /** Says which columns the next rows fill. */
  void fill(List<Column> others) {
    try {
      if (!others.equals(columns)) {
        end();
        begin(others);
      }
    } catch (IOException | SQLException e) {
      throw brokenOff(e);
    }
  }

  void write(String[] row) {
    try {
      csv.writeRecord(row);
    } catch (UncheckedIOException e) {
      throw brokenOff(e);
    }
  }

  /** How many rows the gateway took. */
  long end() throws IOException, SQLException {
    csv.flush();
    taken += copy.endCopy();
    return taken;
  }

  private void begin(List<Column> filled) throws SQLException {
    columns = filled;
    copy = target.copy(filled);
    csv = CsvWriter.builder().quoteStrategy(ALL_BUT_NULL).build(copy);
  }

  private static IllegalStateException brokenOff(Exception cause) {
    return new IllegalStateException("the load broke off, and nothing was loaded", cause);
  }
}
