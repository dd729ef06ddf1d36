package org.geoquilt.client.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.TestSize;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.client.read.RandomParquet;
import org.geoquilt.client.read.RowBlock;
import org.geoquilt.client.read.RowBox;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.client.read.ValueOptions;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.format.copy.BlockParser;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Vector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that is read by column gives the types, rows and errors that it gives row by row. */
class ColumnFitterTest {
  private static final InputOptions OPTIONS = new InputOptions(null, null, null, null);
  private static final String POINT = "0101000020E6100000545D1B85FFA15EC0FCA71B28F0F03940";

  /** For each field of CSV its name, a usual value with # for the row's number, and odd values. */
  private static final List<List<String>> FIELDS =
      List.of(
          List.of(
              "n",
              "#",
              "007",
              "1.5",
              "-3",
              "-0",
              "99999999999999999999",
              "9007199254740993",
              "NA",
              " 4",
              "\"5\"",
              "70000",
              "-"),
          List.of(
              "amount",
              "-#.25",
              "0.12345678901234567891",
              "0.30000000000000004",
              "1e3",
              "1.234",
              "1.10",
              "-0.0",
              "NaN",
              "\"1,5\"",
              "12"),
          List.of("flag", "true", "FALSE", "t", "2"),
          List.of(
              "day", "2026-04-17", "2026-02-30", "17/04/2026", "0000-01-01", "2026-04-17 10:00:00"),
          List.of(
              "seen",
              "2026-04-17T10:00:01.5",
              "2026-04-17 10:00:00+02",
              "2026-04-17 10:00+02",
              "2026-04-17T10:00:00.1234567",
              "2026-04-17 24:00:00"),
          List.of(
              "sent",
              "2026-04-17T10:00:01Z",
              "2026-04-17 10:00:00-05:30",
              "2026-04-17 10:00:00+99",
              "2026-04-17 10:00:00"),
          List.of(
              "note",
              "oak",
              "\"a,\nb\"",
              "\"5\"\" nail\"",
              "\"\"\"\"",
              "\"\"",
              "\\.",
              "\u00c3\u00a4",
              "\u00e4",
              "a\0b",
              "birch #",
              "-9",
              " "));

  private static final List<String> ODD_ORDINATES =
      List.of("", "400", "-0", "NaN", "1e1", "\"2\"", "95.125");
  private static final List<String> ODD_LINES =
      List.of("", ",,,", "1", "a,b,c,d,e,f,g,h,i,j", "a\rb", "5\" nail");

  /** For each type, others that a table may have in its place. */
  private static final List<String> OTHER_TYPES =
      List.of(
          "BIGINT SMALLINT",
          "BIGINT NUMERIC",
          "BIGINT TEXT",
          "BIGINT DOUBLE",
          "DOUBLE REAL",
          "DOUBLE NUMERIC 5 2",
          "REAL DOUBLE",
          "NUMERIC NUMERIC 8 2",
          "NUMERIC NUMERIC 12 4",
          "NUMERIC NUMERIC 12 1",
          "TEXT VARCHAR 3",
          "TEXT BPCHAR 5",
          "DATE TIMESTAMP",
          "TIMESTAMP TIMESTAMPTZ",
          "TIMESTAMP TIMESTAMP 0",
          "TIMESTAMPTZ TIMESTAMP",
          "BYTEA TEXT",
          "GEOMETRY GEOMETRY",
          "GEOMETRY GEOGRAPHY",
          "GEOMETRY GEOMETRY Geometry 4326",
          "GEOMETRY GEOMETRY Geometry 3857",
          "GEOMETRY GEOMETRY MultiPolygon 4326");

  @TempDir private Path directory;
  private int copiedColumns;

  @Test
  void testCsvInBlocksEqualsCsvByRow() throws IOException {
    for (int seed = 0; seed < TestSize.briefOrFull(40, 80); seed++) {
      Random random = new Random(seed);
      int layout = random.nextInt(3);
      List<Column> columns = inferred(write(csv(layout, 1 << 30, random), OPTIONS));
      String text = csv(layout, 1 << random.nextInt(4, 11), random);
      InputOptions options = options(random);
      // A file whose header is not in its first line is never cut into blocks.
      InputFile byRow = write("\n" + text, options);
      List<Column> table = varied(columns, layout == 2, random);
      boolean makeValid = random.nextInt(6) == 0;
      List<String> expected = outcome(byRow, table, makeValid, false);
      List<String> actual = outcome(write(text, options), table, makeValid, true);
      assertThat(actual)
          .as("seed " + seed)
          .isEqualTo(expected.stream().map(ColumnFitterTest::oneLineHigher).toList());
    }
    assertThat(copiedColumns).isGreaterThan(20);
  }

  /**
   * The files above fit into one piece. Here records and line numbers go on from piece to piece.
   */
  @Test
  void testCsvInSeveralPiecesEqualsCsvByRow() throws IOException {
    List<Column> table = inferred(write(csv(0, 1 << 30, new Random(0)), OPTIONS));
    String some = csv(0, 64, new Random(2));
    String text = some + some.substring(some.indexOf('\n') + 1).repeat(20);
    List<String> expected = outcome(write("\n" + text, OPTIONS), table, false, false);
    InputFile file = write(text, OPTIONS);
    assertThat(outcome(file, table, false, true))
        .hasSizeGreaterThan(8000)
        .isEqualTo(expected.stream().map(ColumnFitterTest::oneLineHigher).toList());
    assertThat(copiedColumns).isGreaterThan(2);
  }

  @Test
  void testParquetByColumnEqualsParquetByRow() throws IOException {
    for (int seed = 0; seed < TestSize.briefOrFull(15, 30); seed++) {
      Random random = new Random(seed);
      Path path = directory.resolve("file");
      RandomParquet.write(path, 500, 1 << random.nextInt(3, 12), random);
      InputFile file = new InputFile(path, options(random));
      List<Column> table = varied(inferred(file), false, random);
      assertThat(outcome(file, table, false, true))
          .as("seed " + seed)
          .isEqualTo(outcome(file, table, false, false));
    }
    assertThat(copiedColumns).isGreaterThan(20);
  }

  private static InputOptions options(Random random) {
    List<String> nulls = random.nextInt(4) == 0 ? List.of("-9", "12") : List.of();
    return OPTIONS
        .with(new ValueOptions(null, null, null, nulls, List.of(), random.nextInt(5) == 0))
        .within(random.nextInt(4) == 0 ? new RowBox(0, -3, 1.3, 1) : null);
  }

  /** The layouts have a longitude and a latitude, a shape, or a shape and a further one. */
  private static String csv(int layout, int rarity, Random random) {
    String end = random.nextBoolean() ? "\n" : "\r\n";
    String names = FIELDS.stream().map(List::getFirst).collect(Collectors.joining(","));
    String header = names + List.of(",lon,lat", ",geom", ",geom,nest").get(layout);
    StringBuilder text = new StringBuilder(header).append(end);
    boolean hasOddLines = random.nextInt(4) == 0;
    for (int row = 0; row < 400; row++) {
      List<String> values = new ArrayList<>();
      for (List<String> field : FIELDS) {
        values.add(pick(field.get(1), field.subList(2, field.size()), rarity, random));
      }
      for (int shape = 0; shape < (layout == 1 ? 1 : 2); shape++) {
        values.add(
            layout == 0
                ? pick(shape == 0 ? "1.#" : "-3", ODD_ORDINATES, rarity, random)
                : pick(POINT, RandomParquet.ODD_SHAPES, Math.max(2, rarity / 16), random));
      }
      String line = String.join(",", values).replace("#", Integer.toString(row));
      text.append(
          hasOddLines ? pick(line, ODD_LINES, 4 * Math.min(rarity, 1 << 28), random) : line);
      text.append(end);
    }
    return text.toString();
  }

  private static String pick(String usual, List<String> odd, int rarity, Random random) {
    return random.nextInt(rarity) > 0
        ? usual
        : random.nextInt(8) == 0 ? "" : odd.get(random.nextInt(odd.size()));
  }

  private static List<Column> varied(List<Column> columns, boolean hasNest, Random random) {
    List<Column> table = new ArrayList<>();
    for (Column column : columns) {
      if (!column.name().equals("nest")) {
        table.add(varied(column, random));
      }
    }
    if (hasNest) {
      table.add(varied(new Column("nest", Type.GEOMETRY), random));
    }
    return table;
  }

  private static Column varied(Column column, Random random) {
    List<List<String>> others =
        OTHER_TYPES.stream()
            .map(line -> List.of(line.split(" ", -1)))
            .filter(words -> words.getFirst().equals(column.type().name()))
            .toList();
    boolean notNull = random.nextInt(10) == 0;
    if (others.isEmpty() || random.nextInt(column.type().isSpatial() ? 5 : 2) == 0) {
      return new Column(column.name(), column.type(), column.modifiers(), notNull);
    }
    List<String> words = others.get(random.nextInt(others.size()));
    return new Column(
        column.name(), Type.valueOf(words.get(1)), words.subList(2, words.size()), notNull);
  }

  private InputFile write(String text, InputOptions options) throws IOException {
    return new InputFile(Files.writeString(directory.resolve("file"), text, ISO_8859_1), options);
  }

  private static String oneLineHigher(String text) {
    return Pattern.compile("(?<=line )\\d+")
        .matcher(text)
        .replaceAll(number -> Long.toString(Long.parseLong(number.group()) - 1));
  }

  private static List<Column> inferred(InputFile file) {
    return new SchemaInference(List.of(file), TargetColumns.NONE, RowCounter.SILENT).columns(4326);
  }

  /** Returns the inferred columns, the bad rows, and then the stored rows or else the failure. */
  private List<String> outcome(
      InputFile file, List<Column> table, boolean makeValid, boolean byColumn) {
    List<String> lines = new ArrayList<>();
    try {
      lines.add(inferred(file).toString());
    } catch (RuntimeException failure) {
      lines.add(failure.getMessage());
    }
    FileLoad load = new FileLoad("t", List.of(file), 4326, false, makeValid, null, "label");
    TargetColumns target = TargetColumns.plain(table);
    RowFitter fitter = new RowFitter(load, file, target, new ColumnNaming(target));
    List<String> stored = new ArrayList<>();
    try {
      file.read(
          new RowVisitor() {
            @Override
            public void heading(Heading heading) {
              fitter.heading(heading);
            }

            @Override
            public void row(InputRow row) {
              take(ParsedRows.byRow(List.of(row)));
            }

            @Override
            public void block(RowBlock block) {
              block.parse(rows -> take(byColumn ? rows : ParsedRows.byRow(rows.rows())));
            }

            private void take(ParsedRows rows) {
              RowSender.Fitted fitted = RowSender.fit(fitter, rows, file);
              for (RowSender.BadRow bad : fitted.badRows()) {
                InputRow row = bad.row();
                lines.add(row.place() + bad.reason().getMessage() + row.original().get());
              }
              if (fitted.failure() != null) {
                throw fitted.failure();
              } else if (fitted.block() != null) {
                stored.addAll(stored(ColumnBlock.parse(fitted.block()), table));
              } else if (!fitted.texts().isEmpty()) {
                stored.addAll(stored(BlockCopy.ofTexts(fitted.texts()), table));
              }
            }
          });
      lines.addAll(stored);
    } catch (IllegalArgumentException failure) {
      lines.add(failure.getMessage());
    }
    return lines;
  }

  /** Returns the rows as a gateway reads them. */
  private List<String> stored(ColumnBlock block, List<Column> table) {
    List<Vector> columns = new ArrayList<>();
    for (Column column : table) {
      Type given = block.types().get(columns.size());
      BlockColumn values = block.columns().get(columns.size());
      copiedColumns += given.isSpatial() ? 1 : 0;
      columns.add(new BlockParser(column, false).parse(given, values));
    }
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < block.rows(); row++) {
      int at = row;
      rows.add(
          IntStream.range(0, table.size())
              .mapToObj(
                  column ->
                      columns.get(column).isNull(at)
                          ? "NULL"
                          : TextFormat.print(table.get(column).type(), columns.get(column).get(at)))
              .collect(Collectors.joining("|")));
    }
    return rows;
  }
}
