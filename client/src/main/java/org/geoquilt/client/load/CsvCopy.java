package org.geoquilt.client.load;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.data.type.Column;
import org.postgresql.copy.PGCopyOutputStream;

/** Rows on their way into a table, in one COPY for as long as they fill the same columns. */
final class CsvCopy {
  private static final int PIECE_BYTES = 1 << 16;

  private final TargetTable target;
  private List<Column> columns;

  /** It is never closed, since that would end the COPY as if it were complete. */
  private PGCopyOutputStream copy;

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

  /** Appends a row as a line of COPY's CSV. */
  static void encode(String[] row, StringBuilder lines) {
    for (int at = 0; at < row.length; at++) {
      if (at > 0) {
        lines.append(',');
      }
      if (row[at] != null && needsQuotes(row[at])) {
        lines.append('"').append(row[at].replace("\"", "\"\"")).append('"');
      } else if (row[at] != null) {
        lines.append(row[at]);
      }
    }
    lines.append('\n');
  }

  /** Without quotes, an empty field is NULL, and a backslash may start the end-of-data mark. */
  private static boolean needsQuotes(String value) {
    return value.isEmpty()
        || value.charAt(0) == '\\'
        || value.indexOf(',') >= 0
        || value.indexOf('"') >= 0
        || value.indexOf('\n') >= 0
        || value.indexOf('\r') >= 0;
  }

  /** Sends encoded lines, in UTF-8. */
  void write(byte[] lines) {
    try {
      // The stream would send a longer piece as one message, and messages are limited in size.
      for (int from = 0; from < lines.length; from += PIECE_BYTES) {
        copy.write(lines, from, Math.min(PIECE_BYTES, lines.length - from));
      }
    } catch (IOException e) {
      throw brokenOff(e);
    }
  }

  /** How many rows the gateway took. */
  long end() throws IOException, SQLException {
    taken += copy.endCopy();
    return taken;
  }

  private void begin(List<Column> filled) throws SQLException {
    columns = filled;
    copy = target.copy(filled);
  }

  private static IllegalStateException brokenOff(Exception cause) {
    return new IllegalStateException("the load broke off, and nothing was loaded", cause);
  }
}
