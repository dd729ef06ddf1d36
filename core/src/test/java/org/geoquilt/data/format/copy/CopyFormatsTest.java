package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.copy.CopyOptions.Format;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.api.Test;

class CopyFormatsTest {
  private static final CopyOptions TEXT = options(Format.TEXT, false, '\t', "\\N", '"');
  private static final CopyOptions CSV = options(Format.CSV, false, ',', "", '"');
  private static final List<Column> PAIR =
      List.of(new Column("a", Type.TEXT), new Column("b", Type.TEXT));
  private static final List<Column> PLACES =
      List.of(
          new Column("id", Type.INTEGER, List.of(), true),
          new Column("geom", Type.GEOMETRY, List.of("Geometry", "4326"), false));

  /** The point (1 2), with SRID 4326. */
  private static final String HEX_POINT = "0101000020E6100000000000000000F03F0000000000000040";

  @Test
  void testFieldAfterHexPointsReadsAsItDoesAlone() {
    String point = "1," + HEX_POINT + "\n";
    for (String field :
        List.of(
            "0101000020E6100000545d1b85FFA15EC00000000000000080",
            "0101000000545D1B85FFA15EC0FCA71B28F0F03940",
            "0101000020E6100000000000000000F87F000000000000F87F",
            "POINT(3 4)",
            "")) {
      String other = "2," + field + "\n";
      List<Object> first = read(CSV, PLACES, point).getFirst();
      List<Object> second = read(CSV, PLACES, "0,\n" + other).getLast();
      assertThat(asText(read(CSV, PLACES, point + point + other + point)))
          .isEqualTo(asText(List.of(first, first, second, first)));
      assertThat(asText(read(CSV, PLACES, other + other)))
          .isEqualTo(asText(List.of(second, second)));
    }
  }

  @Test
  void testBadFieldAfterHexPointsIsRefused() {
    String start = "1," + HEX_POINT + "\n2,";
    assertThat(failure(start + HEX_POINT.replace("F03F", "F07F"))).contains("line 2", "not finite");
    assertThat(failure(start + HEX_POINT.replace("F03F", "G03F")))
        .contains("line 2", "hexadecimal");
    assertThat(failure(start + HEX_POINT.replace("E610", "110F"))).contains("line 2", "SRID");
  }

  private static List<String> asText(List<List<Object>> places) {
    return places.stream()
        .map(row -> row.getLast() == null ? "" : TextFormat.print(Type.GEOMETRY, row.getLast()))
        .toList();
  }

  @Test
  void testByteSearchFindsFirstMatch() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = new byte[random.nextInt(200)];
      byte[] wanted = new byte[3];
      random.nextBytes(bytes);
      random.nextBytes(wanted);
      int from = random.nextInt(bytes.length + 1);
      int to = random.nextInt(from, bytes.length + 1);
      assertThat(ByteSearch.indexOfAny(bytes, from, to, wanted[0], wanted[1], wanted[2]))
          .isEqualTo(
              IntStream.range(from, to)
                  .filter(at -> Bytes.contains(wanted, bytes[at]))
                  .findFirst()
                  .orElse(to));
    }
  }

  @Test
  void csvTellsNullFromTheEmptyString() {
    assertThat(read(CSV, PAIR, ",\"\"\n")).containsExactly(Arrays.asList(null, ""));
  }

  @Test
  void csvQuotesMayStartAnywhereAndHoldLineEnds() {
    assertThat(read(CSV, PAIR, "a\"b,\"\"c\"d,\"x\r\ny\"\r\n e , f"))
        .containsExactly(List.of("ab,\"cd", "x\r\ny"), List.of(" e ", " f"));
  }

  @Test
  void textUnderstandsEveryEscape() {
    assertThat(read(TEXT, PAIR, "\\N\t\\\\N\n\\101\\x42\\xg\\q\\t\ta\\\tb\\\nc\n"))
        .containsExactly(Arrays.asList(null, "\\N"), List.of("ABxgq\t", "a\tb\nc"));
  }

  @Test
  void theEndMarkerEndsTheDataUnlessItIsQuoted() {
    assertThat(read(TEXT, PAIR, "a\tb\n\\.\nanything")).hasSize(1);
    assertThat(read(CSV, PAIR.subList(0, 1), "\"\\.\"\n\\.\nanything"))
        .containsExactly(List.of("\\."));
  }

  @Test
  void anEndMarkerInsideTheHeaderIsAnError() {
    CopyOptions headed = options(Format.TEXT, true, '\t', "\\N", '"');
    assertThat(catchThrowableOfType(SqlException.class, () -> read(headed, PAIR, "a\tb\\.\nc\td")))
        .hasMessageContaining("marker corrupt");
  }

  @Test
  void aBackslashThatEndsTheInputIsDropped() {
    assertThat(read(TEXT, PAIR, "a\t\\N\\")).containsExactly(Arrays.asList("a", null));
  }

  @Test
  void forcedColumnsOverruleTheQuotes() {
    CopyOptions forced =
        new CopyOptions(
            Format.CSV,
            true,
            ',',
            "",
            '"',
            '"',
            List.of(),
            List.of("a"),
            List.of("b"),
            StandardCharsets.UTF_8);
    assertThat(read(forced, PAIR, "a,b\n,\"\"\n")).containsExactly(Arrays.asList("", null));
  }

  @Test
  void aBadRowIsReportedWithItsLineColumnAndReason() {
    assertThat(failure("1,POINT(0 0)\nx,POINT(0 0)"))
        .startsWith("22P02 COPY t, line 2, column id: \"x\"");
    assertThat(failure(",POINT(0 0)")).startsWith("23502 COPY t, line 1, column id");
    assertThat(failure("1,\"POLYGON((0 0,2 2,\n2 NaN,0 2,0 0))\""))
        .startsWith("22023 COPY t, line 2, column geom")
        .contains("(2.0 NaN) is not finite");
    assertThat(failure("1,0101000000000000000000F07F0000000000000000")).contains("not finite");
    assertThat(failure("1,SRID=3857;POINT(0 0)")).contains("does not match column SRID");
    assertThat(failure("1")).isEqualTo("22P04 COPY t, line 1: missing data for column \"geom\"");
    assertThat(failure("1,,")).contains("line 1: extra data after last expected column");
    assertThat(failure("1,\n2,\r\n")).contains("line 2: unquoted carriage return");
    assertThat(failure("1,\"POINT")).contains("unterminated CSV quoted field");
  }

  @Test
  void whatIsWrittenIsReadBackWhateverItHolds() throws IOException {
    Random random = new Random(1);
    List<String> pieces =
        List.of("\\", ".", "N", "\"", ",", "\t", "\n", "\r", "|", "é", "\b", "\\.");
    List<Object[]> rows = new ArrayList<>();
    for (int row = 0; row < 20_000; row++) {
      Object[] values = new Object[2];
      for (int column = 0; column < 2; column++) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(4), 0, pieces.size()).forEach(i -> text.append(pieces.get(i)));
        values[column] = random.nextInt(10) == 0 ? null : text.toString();
      }
      rows.add(values);
    }
    rows.add(new Object[] {"long\n".repeat(100_000), ""});
    for (CopyOptions options : List.of(TEXT, CSV, options(Format.CSV, true, '|', "N", '\\'))) {
      for (int width = 1; width <= 2; width++) {
        List<Column> columns = PAIR.subList(0, width);
        Batch batch = Batch.ofRows(columns.stream().map(Column::type).toList(), rows);
        assertThat(read(options, columns, write(options, columns, batch))).isEqualTo(boxed(batch));
      }
    }
  }

  @Test
  void theFastPathsPrintWhatTextFormPrints() throws IOException {
    Object[] values = {0L, 9L, 10L, -1L, -719_162L, -719_163L, 19_000L, 2_932_896L, 2_932_897L};
    Object[] extremes = {Long.MAX_VALUE, Long.MIN_VALUE, 999_999_999_999_999_999L};
    for (Type type : List.of(Type.DATE, Type.INTEGER, Type.BIGINT)) {
      for (Object value : type == Type.BIGINT ? extremes : values) {
        Batch batch = new Batch(1, List.of(Vector.of(type, value)));
        assertThat(write(TEXT, List.of(new Column("a", type)), batch))
            .isEqualTo(TextFormat.print(type, value) + "\n");
      }
    }
  }

  private static CopyOptions options(
      Format format, boolean header, char delimiter, String nullText, char escape) {
    return new CopyOptions(
        format,
        header,
        delimiter,
        nullText,
        '"',
        escape,
        List.of(),
        List.of(),
        List.of(),
        StandardCharsets.UTF_8);
  }

  @Test
  void testBatchesAndErrorsKeepTheirOrder() {
    List<Column> numbers = List.of(new Column("n", Type.BIGINT));
    String lines =
        LongStream.range(0, 20_000).mapToObj(n -> n + "\n").collect(Collectors.joining());
    assertThat(read(CSV, numbers, lines))
        .isEqualTo(LongStream.range(0, 20_000).mapToObj(List::<Object>of).toList());
    String damaged = lines + "x\n" + lines + "y\n\"";
    assertThat(
            catchThrowableOfType(SqlException.class, () -> read(CSV, numbers, damaged)).context())
        .startsWith("COPY t, line 20001,");
  }

  private static String failure(String data) {
    SqlException error = catchThrowableOfType(SqlException.class, () -> read(CSV, PLACES, data));
    return error.state().code() + " " + error.context() + ": " + error.getMessage();
  }

  private static List<List<Object>> read(CopyOptions options, List<Column> columns, String data) {
    BatchSource source =
        new CopyReader("t", columns, List.of(), options)
            .read(trickle(data.getBytes(UTF_8)), Thread::startVirtualThread);
    List<List<Object>> rows = new ArrayList<>();
    for (Batch batch = source.next(); batch != null; batch = source.next()) {
      rows.addAll(boxed(batch));
    }
    return rows;
  }

  /** A few bytes at a time, so that every construct gets cut across reads. */
  private static InputStream trickle(byte[] bytes) {
    return new ByteArrayInputStream(bytes) {
      @Override
      public synchronized int read(byte[] target, int offset, int length) {
        return super.read(target, offset, Math.min(length, 1 + pos % 7));
      }
    };
  }

  private static List<List<Object>> boxed(Batch batch) {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      int at = row;
      rows.add(batch.columns().stream().map(column -> column.get(at)).toList());
    }
    return rows;
  }

  private static String write(CopyOptions options, List<Column> columns, Batch batch)
      throws IOException {
    CopyWriter writer = new CopyWriter(options, columns);
    OutputBuffer buffer = new OutputBuffer();
    if (writer.hasHeader()) {
      writer.writeHeader(buffer);
    }
    ColumnPrinter[] printers = writer.printers(batch);
    for (int row = 0; row < batch.size(); row++) {
      writer.writeRow(printers, row, buffer);
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    buffer.drainTo(bytes);
    return bytes.toString(UTF_8);
  }
}
