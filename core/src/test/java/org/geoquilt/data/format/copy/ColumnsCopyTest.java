package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.BytesBuilder;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.junit.jupiter.api.Test;

class ColumnsCopyTest {
  private static final CopyOptions OPTIONS =
      new CopyOptions(
          CopyOptions.Format.COLUMNS,
          false,
          '\t',
          "",
          '"',
          '"',
          List.of(),
          List.of(),
          List.of(),
          UTF_8);
  private static final List<Type> TYPES =
      List.of(
          Type.BOOLEAN,
          Type.SMALLINT,
          Type.BIGINT,
          Type.REAL,
          Type.DOUBLE,
          Type.NUMERIC,
          Type.TEXT,
          Type.DATE,
          Type.TIMESTAMP,
          Type.GEOMETRY,
          Type.GEOGRAPHY,
          Type.JSONB,
          Type.INTEGER_ARRAY);
  private static final List<List<String>> VALUES =
      List.of(
          List.of("t", "f"),
          List.of("-32768", "7", "300"),
          List.of("-9223372036854775808", "9223372036854775807", "0", "70000"),
          List.of("1.5", "NaN", "-0"),
          List.of("1e300", "-Infinity", "0.1"),
          List.of("1.50", "-2.25", "123456789012345678901234.5"),
          List.of("", "ä", "a\tb"),
          List.of("2020-02-29", "0001-01-01 BC"),
          List.of("2020-02-29 01:02:03.000004", "1900-01-01"),
          List.of("SRID=4326;POINT(1 2)", "POINT EMPTY", "LINESTRING Z(0 0 1,1 1 2)"),
          List.of("POINT(1 2)", "POLYGON((0 0,1 0,1 1,0 0))"),
          List.of("{\"a\": 1}", "[]"),
          List.of("{1,NULL}", "{}"));
  private static final List<Column> COLUMNS =
      TYPES.stream().map(type -> new Column(type.name(), type)).toList();

  @Test
  void testReadsWhatWasWritten() {
    Random random = new Random(1);
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    List<String> expected = new ArrayList<>();
    for (int size : new int[] {0, 1, 9, 5000, 2, 3, 64}) {
      Batch rows = randomRows(size, random);
      data.writeBytes(ColumnBlock.of(TYPES, rows).toBytes());
      expected.addAll(printed(TYPES, rows));
    }
    assertThat(read(COLUMNS, data.toByteArray())).isEqualTo(expected);
  }

  @Test
  void testDamagedDataGetsAnSqlErrorOrIsRead() {
    Random random = new Random(2);
    byte[] whole = ColumnBlock.of(TYPES, randomRows(9, random)).toBytes();
    for (int length = 1; length < whole.length; length++) {
      assertThat(failure(COLUMNS, Arrays.copyOf(whole, length)).state())
          .isEqualTo(SqlState.BAD_COPY_FORMAT);
    }
    for (int trial = 0; trial < 8 * whole.length; trial++) {
      byte[] damaged = whole.clone();
      damaged[trial / 8] = (byte) random.nextInt(256);
      try {
        assertThat(read(COLUMNS, damaged)).hasSizeLessThanOrEqualTo(9);
      } catch (SqlException refused) {
        assertThat(refused.context()).startsWith("COPY t, line ");
      }
    }
  }

  @Test
  void testChecksEveryValueAndNamesItsPlace() {
    assertRefusesSecond(new Column("c", Type.BOOLEAN), longs(1, 2));
    assertRefusesSecond(new Column("c", Type.SMALLINT), longs(1, 32768));
    assertRefusesSecond(new Column("c", Type.OID), longs(1, -1));
    assertRefusesSecond(new Column("c", Type.DATE), longs(1, Integer.MAX_VALUE));
    assertRefusesSecond(new Column("c", Type.TIME), longs(1, -1));
    assertRefusesSecond(new Column("c", Type.TIMESTAMP), longs(1, Long.MIN_VALUE));
    assertRefusesSecond(
        new Column("c", Type.REAL), new BlockColumn.Doubles(new double[] {0.5, 0.1}, null));
    assertRefusesSecond(
        new Column("c", Type.BIGINT, List.of(), true),
        new BlockColumn.Longs(new long[2], new boolean[] {false, true}));
    assertRefusesSecond(
        new Column("c", Type.NUMERIC, List.of("3", "1"), false),
        new BlockColumn.Decimals(longs(999, 1000), 1));
    assertRefusesSecond(new Column("c", Type.TEXT), texts("a", "a\0"));
    assertRefusesSecond(new Column("c", Type.JSON), texts("1", "{"));
    assertRefusesSecond(
        new Column("c", Type.VARCHAR, List.of("1"), false),
        new BlockColumn.Dictionary(new int[] {1, 0}, texts("ab", "a")));
    for (Type type : List.of(Type.GEOMETRY, Type.GEOGRAPHY)) {
      assertRefusesSecond(
          new Column("c", type),
          new BlockColumn.Points(new double[] {0, Double.POSITIVE_INFINITY}, new double[2], 4326));
    }
    Column polygons = new Column("c", Type.GEOMETRY, List.of("polygon", "4326"), false);
    BlockColumn points = new BlockColumn.Points(new double[2], new double[2], 4326);
    assertThat(failure(List.of(polygons), block(Type.GEOMETRY, points)))
        .hasMessageContaining("does not match column type");
    assertThat(failure(List.of(new Column("c", Type.DATE)), block(Type.BIGINT, longs(1))).state())
        .isEqualTo(SqlState.DATATYPE_MISMATCH);
  }

  @Test
  void testParsesAColumnOfUnknownTypeAsText() {
    assertThat(read(List.of(new Column("c", Type.DATE)), block(Type.UNKNOWN, texts("20200229"))))
        .containsExactly("[2020-02-29]");
  }

  @Test
  void testSendsNothingThatNoRowShows() {
    Vector masked = new LongVector(new long[] {1, 77}, new boolean[] {false, true});
    assertThat(((BlockColumn.Longs) BlockColumn.of(Type.BIGINT, masked)).values())
        .containsExactly(1, 0);
    Vector partly = new DictionaryVector(Vector.of(Type.TEXT, "hidden", "a"), new int[] {1, 1});
    assertThat(new String(block(Type.TEXT, BlockColumn.of(Type.TEXT, partly)), UTF_8))
        .doesNotContain("hidden");
  }

  @Test
  void testALargeEntryInManyRowsGivesSmallBatches() {
    BlockColumn column = new BlockColumn.Dictionary(new int[100], texts("a".repeat(1 << 18)));
    assertThat(source(List.of(new Column("c", Type.TEXT)), block(Type.TEXT, column)).next().size())
        .isEqualTo(2);
  }

  private static void assertRefusesSecond(Column column, BlockColumn values) {
    assertThat(failure(List.of(column), block(column.type(), values)).context())
        .isEqualTo("COPY t, line 2, column c");
  }

  private static BlockColumn.Longs longs(long... values) {
    return new BlockColumn.Longs(values, null);
  }

  private static BlockColumn.Bytes texts(String... values) {
    BytesBuilder texts = new BytesBuilder(values.length);
    Arrays.stream(values).forEach(value -> texts.add(value.getBytes(UTF_8)));
    return texts.build();
  }

  private static byte[] block(Type type, BlockColumn column) {
    return new ColumnBlock(column.size(), List.of(type), List.of(column)).toBytes();
  }

  @Test
  void testRowsTakenFromABlockAreThoseOfItsBatch() {
    Random random = new Random(2);
    for (int trial = 0; trial < 200; trial++) {
      Batch rows = randomRows(1 + random.nextInt(20), random);
      int[] wanted = IntStream.range(0, rows.size()).filter(_ -> random.nextBoolean()).toArray();

      assertThat(read(COLUMNS, ColumnBlock.of(TYPES, rows).take(wanted).toBytes()))
          .isEqualTo(printed(TYPES, rows.take(wanted)));
    }
  }

  @Test
  void testIdsOfAnyWidthAreReplacedAndNothingElse() {
    List<Type> types = List.of(Type.BIGINT, Type.TEXT);
    Vector texts = Vector.of(Type.TEXT, "a", "b", "c");
    for (long span : new long[] {2, 255, 256, 70_000, 1L << 40}) {
      long[] ids = {9 + span, 9, 10};
      byte[] frame =
          ColumnBlock.of(types, new Batch(3, List.of(new LongVector(ids), texts))).toBytes();
      assertThat(ColumnBlock.idsOf(frame)).isEqualTo(ids);

      ColumnBlock.replaceIds(frame, new long[] {span, 0, 1});

      assertThat(read(List.of(new Column("i", Type.BIGINT), new Column("t", Type.TEXT)), frame))
          .containsExactly("[" + span + ", a]", "[0, b]", "[1, c]");
    }
  }

  @Test
  void testABackupsColumnOfAnotherTypeIsReadAsItsText() {
    Batch rows = randomRows(50, new Random(3));
    ColumnBlock block = ColumnBlock.of(TYPES, rows);
    for (int column = 0; column < TYPES.size(); column++) {
      Vector texts =
          new BlockParser(new Column("t", Type.TEXT), true)
              .parse(TYPES.get(column), block.columns().get(column));

      assertThat(printed(List.of(Type.TEXT), new Batch(50, List.of(texts))))
          .isEqualTo(printed(List.of(TYPES.get(column)), rows.select(List.of(column))));
    }
  }

  @Test
  void testABackupsRasterIsChecked() {
    BlockColumn bytes = BlockColumn.of(Type.BYTEA, Vector.of(Type.BYTEA, (Object) new byte[9]));
    BlockParser parser = new BlockParser(new Column("r", Type.RASTER), true);

    assertThat(catchThrowableOfType(SqlException.class, () -> parser.parse(Type.RASTER, bytes)))
        .isNotNull();
  }

  private static Batch randomRows(int size, Random random) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < TYPES.size(); column++) {
      Type type = TYPES.get(column);
      Object[] entries = VALUES.get(column).stream().map(v -> TextFormat.parse(type, v)).toArray();
      int kinds = 1 + random.nextInt(entries.length);
      int[] ids = random.ints(size, -random.nextInt(2), kinds).toArray();
      columns.add(new DictionaryVector(Vector.of(type, Arrays.copyOf(entries, kinds)), ids));
    }
    return new Batch(size, columns);
  }

  private static List<String> printed(List<Type> types, Batch rows) {
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      int at = row;
      lines.add(
          IntStream.range(0, types.size())
              .mapToObj(
                  column ->
                      rows.column(column).isNull(at)
                          ? null
                          : TextFormat.print(types.get(column), rows.column(column).get(at)))
              .toList()
              .toString());
    }
    return lines;
  }

  private static SqlException failure(List<Column> columns, byte[] data) {
    return catchThrowableOfType(SqlException.class, () -> read(columns, data));
  }

  private static BatchSource source(List<Column> columns, byte[] data) {
    return new CopyReader("t", columns, List.of(), OPTIONS)
        .read(new ByteArrayInputStream(data), Runnable::run);
  }

  private static List<String> read(List<Column> columns, byte[] data) {
    BatchSource source = source(columns, data);
    List<String> lines = new ArrayList<>();
    for (Batch rows = source.next(); rows != null; rows = source.next()) {
      lines.addAll(printed(columns.stream().map(Column::type).toList(), rows));
    }
    return lines;
  }
}
