package org.geoquilt.client.load;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.geoquilt.client.AtomicFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** What becomes of bad rows: they go to a CSV file if there is one, and else end the load. */
final class BadRows implements AutoCloseable {
  private static final int MAX_ROW = 1 << 30;

  private final AtomicFile unpublished;
  private final CsvWriter csv;
  private long count;

  /** The file may be null. */
  BadRows(Path file) throws IOException {
    unpublished = file == null ? null : new AtomicFile(file);
    csv =
        file == null
            ? null
            : CsvWriter.builder()
                .lineDelimiter(LineDelimiter.LF)
                .build(unpublished.path())
                .writeRecord("file", "place", "reason", "row");
  }

  void add(String file, InputRow row, SqlException reason) {
    if (csv == null) {
      throw new SqlException(
          reason.state(),
          file + ", " + row.place() + ": " + reason.getMessage(),
          reason.state() == SqlState.INVALID_ENCODING
              ? "Nothing was loaded. If the file is not in UTF-8, give --encoding, such as LATIN1 or WIN1252, or CP950 for the Big5 of Windows."
              : "Nothing was loaded. --rejects FILE sets bad rows aside.",
          null);
    }
    csv.writeRecord(file, row.place(), reason.getMessage(), row.original().get());
    count++;
  }

  /** Completes the file, and says how many rows it has. */
  long publish() throws IOException {
    if (csv != null) {
      csv.flush();
      unpublished.publish();
    }
    return count;
  }

  /** Returns how many rows a complete file has, or 0 if there is none. */
  static long countIn(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return 0;
    }
    try (var rows =
        CsvReader.builder()
            .maxBufferSize(MAX_ROW)
            .build(
                CsvRecordHandler.of(limits -> limits.maxFieldSize(MAX_ROW).maxRecordSize(MAX_ROW)),
                file)) {
      return rows.stream().skip(1).count();
    }
  }

  @Override
  public void close() throws IOException {
    if (csv != null) {
      try (unpublished) {
        csv.close();
      }
    }
  }
}
