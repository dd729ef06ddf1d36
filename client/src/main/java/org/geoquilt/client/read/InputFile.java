package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.geoquilt.data.type.Column;

/** A file of any supported format, which its content tells; text may be compressed with gzip. */
public record InputFile(Path path, InputOptions hints) {
  private static final int SNIFFED_BYTES = 256;
  private static final int BUFFER_BYTES = 1 << 16;

  public InputFile {
    // A new table's files are read twice, which a pipe does not allow.
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      throw new IllegalArgumentException(path + " is not a file that can be read");
    }
  }

  /** Every failure of the file itself is an IllegalArgumentException that starts with its name. */
  public void read(RowVisitor visitor) {
    try (InputStream in = open()) {
      in.mark(SNIFFED_BYTES);
      String start = new String(in.readNBytes(SNIFFED_BYTES), ISO_8859_1);
      in.reset();
      if (start.startsWith("PAR1")) {
        ParquetInput.read(path, hints, visitor);
      } else if (start.startsWith("fgb\3")) {
        FlatGeobufInput.read(in, hints, visitor);
      } else if (start.matches("(?s)(\u00ef\u00bb\u00bf)?[\\s\\x1e]*\\{.*")) {
        new GeoJsonInput(hints, visitor).read(in);
      } else if (start.contains("\0")) {
        throw new IllegalArgumentException(
            "not GeoParquet, CSV, GeoJSON or FlatGeobuf; unpack it, or load it with ogr2ogr");
      } else {
        CsvInput.read(in, hints, visitor);
      }
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      String reason = Objects.toString(e.getMessage(), "it ends too soon");
      IllegalArgumentException named = new IllegalArgumentException(path + ": " + reason);
      named.addSuppressed(e);
      throw named;
    }
  }

  /** The fields of the first row, but for the geometry. It reads no further. */
  public List<Column> firstHeading() {
    List<Column> heading = new ArrayList<>();
    try {
      read(
          new RowVisitor() {
            @Override
            public void heading(List<Column> fields, boolean located) {
              heading.clear();
              heading.addAll(fields);
            }

            @Override
            public void row(InputRow row) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException _) {
      // That was the first row.
    }
    return heading;
  }

  private InputStream open() throws IOException {
    InputStream in = Files.newInputStream(path);
    return new BufferedInputStream(
        path.toString().endsWith(".gz") ? new GzipMembers(in) : in, BUFFER_BYTES);
  }
}
