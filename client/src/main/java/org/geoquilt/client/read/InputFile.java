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
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;

/** A file of any supported format, which its content tells; text may be compressed with gzip. */
public final class InputFile {
  private static final String PARQUET = "PAR1";
  private static final int SNIFFED_BYTES = 256;
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path path;
  private final InputOptions hints;
  private final Spellings spellings;

  public InputFile(Path path, InputOptions hints) {
    // A new table's files are read twice, which a pipe does not allow.
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      throw new IllegalArgumentException(path + " is not a file that can be read");
    }
    this.path = path;
    this.hints = hints;
    spellings = new Spellings(this);
  }

  public Path path() {
    return path;
  }

  public InputOptions hints() {
    return hints;
  }

  public Spellings spellings() {
    return spellings;
  }

  /** The values that the file's folders give to all its rows. A value may be null. */
  public Map<String, String> partitionKeys() {
    return hints.noPartitionKeys() ? Map.of() : Partitions.keysOf(path);
  }

  /** Every failure of the file itself is an IllegalArgumentException that starts with its name. */
  public void read(RowVisitor visitor) {
    blame(() -> visit(visitor));
  }

  /** Runs a check, and puts the file's name before the reason why it fails. */
  public void blame(Runnable check) {
    try {
      check.run();
    } catch (UncheckedIOException | IllegalArgumentException e) {
      Throwable cause = e instanceof UncheckedIOException ? e.getCause() : e;
      String reason = Objects.toString(cause.getMessage(), "it ends too soon");
      IllegalArgumentException named = new IllegalArgumentException(path + ": " + reason);
      named.addSuppressed(cause);
      throw named;
    }
  }

  void visit(RowVisitor plain) {
    RowVisitor visitor = Partitions.adding(partitionKeys(), plain);
    try (InputStream in = open()) {
      in.mark(SNIFFED_BYTES);
      String start = new String(in.readNBytes(SNIFFED_BYTES), ISO_8859_1);
      in.reset();
      if (start.startsWith(PARQUET)) {
        ParquetInput.read(path, hints, visitor);
      } else if (start.startsWith("fgb\3")) {
        FlatGeobufInput.read(in, hints, visitor);
      } else if (start.matches("(?s)(\u00ef\u00bb\u00bf)?[\\s\\x1e]*\\{.*")) {
        new GeoJsonInput(hints, visitor).read(in);
      } else if (start.contains("\0")) {
        throw new IllegalArgumentException(
            "not GeoParquet, FlatGeobuf, or CSV or GeoJSON in UTF-8; save text that is in UTF-16 as"
                + " UTF-8, unpack an archive, and load other formats with ogr2ogr");
      } else {
        CsvInput.read(in, hints, visitor);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The heading of the first row. It reads no further. */
  public Heading firstHeading() {
    List<Heading> headings = new ArrayList<>();
    try {
      read(
          new RowVisitor() {
            @Override
            public void heading(Heading heading) {
              headings.add(heading);
            }

            @Override
            public void row(InputRow row) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException _) {
      // That was the first row.
    }
    return headings.getLast();
  }

  /** What a person should know of how the file is read, though nothing shows that it is wrong. */
  public List<String> remarks() {
    List<String> remarks = new ArrayList<>();
    try {
      CsvLayout csv = isParquet() ? null : firstHeading().csv();
      if (csv != null && csv.hasTitle()) {
        remarks.add("its header is in line " + csv.headerLine() + "; the title above is left out");
      }
      if (csv != null && !isCompressed() && !endsLine()) {
        remarks.add("its last line has no line end; if the file was cut short, so is that row");
      }
    } catch (IOException | IllegalArgumentException _) {
      // The load reports why the file cannot be read.
    }
    return remarks;
  }

  /** Reading the first row of such a file reads a whole group of rows. */
  private boolean isParquet() throws IOException {
    try (InputStream in = open()) {
      return new String(in.readNBytes(PARQUET.length()), ISO_8859_1).equals(PARQUET);
    }
  }

  private boolean endsLine() throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      in.skipNBytes(Files.size(path) - 1);
      int last = in.read();
      return last == '\n' || last == '\r';
    }
  }

  private boolean isCompressed() {
    return path.toString().endsWith(".gz");
  }

  private InputStream open() throws IOException {
    InputStream in = Files.newInputStream(path);
    return new BufferedInputStream(isCompressed() ? new GzipMembers(in) : in, BUFFER_BYTES);
  }
}
