package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.format.columns.PackedObjects;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Columns that travel and are printed without objects come out as their objects would. */
class ColumnsWithoutObjectsTest {
  private static final RecordCodec<Batch> CODEC = RecordCodec.of(Batch.class);
  private static final ImmutableList<String> SHAPES =
      ImmutableList.of(
          "POINT EMPTY",
          "SRID=4326;POINT Z (1 2 3)",
          "LINESTRING(0 0,1 -0.5)",
          "SRID=3857;POLYGON((0 0,1 0,1 1,0 0))");

  private final Random random = new Random(1);

  private long anyLong() {
    return random.nextInt(20) == 0
        ? Long.MIN_VALUE + random.nextInt(2)
        : random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private Vector column(Type type, Supplier<Object> value) {
    Object[] values = new Object[1 + random.nextInt(300)];
    Arrays.setAll(values, _ -> random.nextInt(8) == 0 ? null : value.get());
    return Vector.of(type, values);
  }

  private static void assertPrintedAs(Type type, Vector fast, Vector plain) {
    for (boolean binary : new boolean[] {false, true}) {
      ColumnPrinter printer = new ColumnPrinter(type, binary, fast);
      for (int row = 0; row < plain.size(); row++) {
        assertThat(printer.isNull(row)).isEqualTo(plain.isNull(row));
        if (!plain.isNull(row)) {
          OutputBuffer output = new OutputBuffer();
          printer.print(row, output);
          Object value = plain.get(row);
          if (!binary && printer.isPlain()) {
            assertThat(TextFormat.print(type, value))
                .matches("[" + Pattern.quote(ColumnPrinter.PLAIN_CHARACTERS) + "]*");
          }
          assertThat(output.cut(0))
              .isEqualTo(
                  binary
                      ? BinaryFormat.write(type, value)
                      : TextFormat.print(type, value).getBytes(UTF_8));
        }
      }
    }
  }

  private static Vector sent(Vector values) {
    return CODEC.decode(CODEC.encode(new Batch(values.size(), List.of(values)))).column(0);
  }

  @Test
  void testNumbersAndDates() {
    for (int round = 0; round < 100; round++) {
      LongVector longs = (LongVector) column(Type.BIGINT, this::anyLong);
      assertPrintedAs(Type.BIGINT, sent(longs), longs);
      int scale = round % (DecimalVector.MAX_DIGITS + 1);
      assertPrintedAs(
          Type.NUMERIC,
          sent(new DecimalVector(longs, scale)),
          new DecimalVector(longs, scale).flat());
      Vector dates = column(Type.DATE, () -> random.nextLong(-800_000, 3_100_000));
      assertPrintedAs(Type.DATE, sent(dates), dates);
      long unit = DecimalVector.powerOfTen(round % 8);
      Vector times =
          column(Type.TIMESTAMP, () -> random.nextLong(-7L << 53, 3L << 57) / unit * unit);
      assertPrintedAs(Type.TIMESTAMP, times, times);
      assertPrintedAs(Type.TIMESTAMPTZ, times, times);
    }
  }

  @Test
  void testOrdinaryDoublesHaveTheirShortestDigits() {
    for (int round = 0; round < 20_000; round++) {
      double value =
          Math.rint(random.nextGaussian() * Math.pow(10, random.nextInt(17)))
              / Math.pow(10, random.nextInt(17));
      if (Math.abs(value) >= 1e-4 && Math.abs(value) < 1e15) {
        assertThat(TextFormat.print(Type.DOUBLE, value))
            .isEqualTo(BigDecimal.valueOf(value).stripTrailingZeros().toPlainString());
      }
      if (Math.abs(value) >= 2e-4 && Math.abs(value) < 999_999) {
        assertThat(TextFormat.print(Type.REAL, (double) (float) value))
            .isEqualTo(
                new BigDecimal(Float.toString((float) value)).stripTrailingZeros().toPlainString());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TEXT", "GEOMETRY"})
  void testPackedObjectsSurviveJoiningPickingAndSending(Type type) {
    for (int round = 0; round < 100; round++) {
      int kinds = round % 2 == 0 ? 3 : 100_000;
      List<Vector> parts = new ArrayList<>();
      for (int part = random.nextInt(4); part >= 0; part--) {
        Vector plain = column(type, () -> object(type, random.nextInt(kinds)));
        parts.add(random.nextBoolean() ? plain : sent(PackedObjects.of(type, plain)));
      }
      Vector whole =
          Batch.concat(
                  List.of(type),
                  Lists.transform(parts, part -> new Batch(part.size(), List.of(part))))
              .column(0);
      int[] rows =
          random.ints(1 + random.nextInt(round % 3 == 0 ? 5 : 900), -1, whole.size()).toArray();
      Vector picked = PackedObjects.concat(type, parts).take(rows);
      assertPrintedAs(type, picked, whole.take(rows));
      assertPrintedAs(type, sent(picked), whole.take(rows));
      assertPrintedAs(type, sent(picked).flat(), whole.take(rows));
      assertThat(block(type, picked)).isEqualTo(block(type, whole.take(rows)));
    }
  }

  private static Object object(Type type, int number) {
    if (type == Type.TEXT) {
      return "ä,\n".repeat(number % 3) + (number == 0 ? "" : number);
    }
    return number % 2 == 0
        ? TextFormat.parse(type, SHAPES.get(number / 2 % SHAPES.size()))
        : Geometries.point(number, -0.0, 4326);
  }

  /** Rows that share an object were read together, and so lie near each other. */
  @Test
  void testBlockDoesNotTellWhichRowsShareAnObject() {
    String shared = "heath";
    String equal = new String(shared.getBytes(UTF_8), UTF_8);
    assertThat(block(Type.TEXT, Vector.of(Type.TEXT, shared, "fen", shared)))
        .isEqualTo(block(Type.TEXT, Vector.of(Type.TEXT, shared, "fen", equal)));
  }

  private static byte[] block(Type type, Vector values) {
    return ColumnBlock.of(List.of(type), new Batch(values.size(), List.of(values))).toBytes();
  }
}
