package org.geoquilt.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.CsvBlock;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.data.type.Column;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large CSV file that is read in blocks gives what it gives when it is read row by row. */
class CsvBlocksTest {
  private static final InputOptions OPTIONS = new InputOptions(null, null, null, null);
  private static final List<String> NAMES =
      List.of("n", "amount", "day", "seen", "note", "lon", "lat");
  private static final int ROWS = 24_000;

  /** It lies in a block that is neither the first piece of its file nor the last. */
  private static final int ODD_ROW = 17_000;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n      | 17
          n      | 007
          n      | 1.5
          n      | 99999999999999999999
          n      | NA
          amount | 0.12345678901234567891
          amount | 1e3
          day    | 2026-02-30
          day    | 17/04/2026
          seen   | 2026-04-17 10:00+02
          seen   | 2026-04-17T10:00:00.1234567
          note   | "a,\\nb"
          note   | 5" nail
          note   | a\\rb
          note   | a,b
          note   | ''
          lon    | ''
          lon    | 400
          lon    | -0
          """)
  @Tag("slow")
  void testOddValueMeansTheSame(String name, String value) throws IOException {
    String text = text(NAMES.indexOf(name), value.translateEscapes());
    InputFile inBlocks = write("blocks.csv", text);
    // A file whose header is not in its first line is never cut into blocks.
    InputFile byRows = write("rows.csv", "\n" + text);
    assertThat(rows(inBlocks, 0)).isEqualTo(rows(byRows, 1));
    assertThat(columns(inBlocks)).isEqualTo(columns(byRows));
    assertThat(countPlainBlocks(inBlocks, columns(write("plain.csv", text(0, "1"))))).isPositive();
  }

  @Test
  void testOnlyHexPointsLikeTheFirstAreCopied() throws IOException {
    String point = "1,0101000020E6100000545D1B85FFA15EC0FCA71B28F0F03940\n";
    String projected = point.replace("E610", "110F");
    InputFile file =
        write("hex.csv", "n,geom\n" + point.repeat(12_000) + projected + point.repeat(12_000));
    assertThat(countPlainBlocks(file, columns(file))).isEqualTo(2);
  }

  private static String text(int field, String odd) {
    StringBuilder text = new StringBuilder(String.join(",", NAMES)).append("\r\n");
    for (int row = 0; row < ROWS; row++) {
      String[] values = {
        row + "", "-" + row + ".25", "2026-04-17", "2026-04-17T10:00:01.5", "oak", "1." + row, "-3"
      };
      values[field] = row == ODD_ROW ? odd : values[field];
      text.append(String.join(",", values)).append("\r\n");
    }
    return text.toString();
  }

  private InputFile write(String name, String text) throws IOException {
    return new InputFile(Files.writeString(directory.resolve(name), text), OPTIONS);
  }

  private static List<String> rows(InputFile file, int linesAboveHeader) {
    List<String> rows = new ArrayList<>();
    file.read(
        new RowVisitor() {
          @Override
          public void heading(Heading heading) {}

          @Override
          public void row(InputRow row) {
            long line = Long.parseLong(row.place().substring("line ".length())) - linesAboveHeader;
            rows.add(line + ": " + row.values());
          }
        });
    return rows;
  }

  private static List<Column> columns(InputFile file) {
    RowCounter silent =
        new RowCounter() {
          @Override
          public void begin(String task, long rows) {}

          @Override
          public void row() {}
        };
    return new SchemaInference(List.of(file), TargetColumns.NONE, silent).columns(4326);
  }

  /** Checks each block that the fast path takes against the general one. */
  private static int countPlainBlocks(InputFile file, List<Column> columns) {
    FileLoad load = new FileLoad("t", List.of(file), 4326, false, false, null, "label");
    TargetColumns target = TargetColumns.plain(columns);
    RowFitter fitter = new RowFitter(load, file, target, new ColumnNaming(target));
    AtomicInteger count = new AtomicInteger();
    file.read(
        new RowVisitor() {
          @Override
          public void heading(Heading heading) {
            fitter.heading(heading);
          }

          @Override
          public void row(InputRow row) {}

          @Override
          public void block(CsvBlock block) {
            PlainBlockFitter plain = new PlainBlockFitter(fitter, OPTIONS);
            if (plain.fit(block)) {
              StringBuilder expected = new StringBuilder();
              block.rows().forEach(row -> CsvCopy.encode(fitter.fit(row), expected));
              assertThat(new String(plain.lines(), UTF_8)).isEqualTo(expected.toString());
              count.incrementAndGet();
            }
          }
        });
    return count.get();
  }
}
