package org.geoquilt.data.type;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;

/** The expected text is what PostgreSQL 15 and PostGIS 3.3 print. */
class ValueFormsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN       | YES                          | t
          BIGINT        | -9223372036854775808         | -9223372036854775808
          DOUBLE        | 1e15                         | 1e+15
          DOUBLE        | 0.00001                      | 1e-05
          DOUBLE        | 1e23                         | 9.999999999999999e+22
          DOUBLE        | 4.9e-324                     | 5e-324
          DOUBLE        | -0                           | -0
          REAL          | 1234567                      | 1.234567e+06
          REAL          | -inf                         | -Infinity
          NUMERIC       | 1.2e3                        | 1200
          NUMERIC       | -0.00012300                  | -0.00012300
          NUMERIC       | 100000000.0                  | 100000000.0
          NUMERIC       | 0.00                         | 0.00
          DATE          | 0044-03-15 BC                | 0044-03-15 BC
          TIMESTAMP     | 1969-12-31T23:59:59.50       | 1969-12-31 23:59:59.5
          TIMESTAMPTZ   | 2020-01-05 01:14:15+05:30    | 2020-01-04 19:44:15+00
          INTERVAL      | 1.5 years -3 days 4:05       | 1 year 6 mons -3 days +04:05:00
          BYTEA         | a\\001                       | \\x6101
          TEXT_ARRAY    | { a, "b c", null }           | {a,"b c",NULL}
          INTEGER_ARRAY | {}                           | {}
          BOX2D         | BOX(3 4,1 2.5)               | BOX(1 2.5,3 4)
          GEOMETRY      | MULTIPOLYGON ZM EMPTY        | 01060000C000000000
          GEOMETRY      | POINT EMPTY                  | 0101000000000000000000F87F000000000000F87F
          GEOGRAPHY     | point(1 2)                   | 0101000020E6100000000000000000F03F0000000000000040
          """)
  void printsAsPostgreSqlAndSurvivesTheBinaryForm(Type type, String input, String printed) {
    Object value = TextFormat.parse(type, input);
    assertThat(TextFormat.print(type, value)).isEqualTo(printed);
    byte[] binary = BinaryFormat.write(type, value);
    assertThat(TextFormat.print(type, BinaryFormat.read(type, binary, 0, binary.length)))
        .isEqualTo(printed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SMALLINT | 32768                      | 22003
          INTEGER  | 1.0                        | 22P02
          DOUBLE   | 1d                         | 22P02
          DOUBLE   | 1e-400                     | 22003
          NUMERIC  | 1e999999999                | 22003
          NUMERIC  | NaN                        | 0A000
          DATE     | 2021-02-29                 | 22008
          DATE     | soon                       | 22007
          GEOMETRY | POINT(1)                   | 22P02
          GEOMETRY | POLYGON((0 0,1 0,1 1,0 1)) | 22023
          GEOMETRY | CIRCULARSTRING(0 0,1 1,2 0)| 0A000
          GEOMETRY | 0102000000FFFFFF7F         | 22P03
          """)
  void refusesBadInput(Type type, String input, String state) {
    assertThatThrownBy(() -> TextFormat.parse(type, input))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state().code()).isEqualTo(state));
  }

  @Test
  void floatsReadBackExactly() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      Double wide = Double.longBitsToDouble(random.nextLong());
      Double narrow = (double) Float.intBitsToFloat(random.nextInt());
      assertThat(TextFormat.parse(Type.DOUBLE, TextFormat.print(Type.DOUBLE, wide)))
          .isEqualTo(wide);
      assertThat(TextFormat.parse(Type.REAL, TextFormat.print(Type.REAL, narrow)))
          .isEqualTo(narrow);
    }
  }

  @Test
  void damagedShapesAreReadOrRefusedButNeverCrashTheReader() {
    String text =
        "SRID=4326;GEOMETRYCOLLECTION(POINT(1 2),MULTIPOLYGON(((0 0,1 0,1 1,0 0)),EMPTY),LINESTRING(0 0,1 1))";
    byte[] binary = Ewkb.write((Geometry) TextFormat.parse(Type.GEOMETRY, text));
    SplittableRandom random = new SplittableRandom(2);
    int refused = 0;
    for (int i = 0; i < 40_000; i++) {
      byte[] bytes = i % 2 == 0 ? binary.clone() : text.getBytes(UTF_8);
      bytes[random.nextInt(bytes.length)] =
          random.nextBoolean() ? (byte) random.nextInt() : bytes[random.nextInt(bytes.length)];
      int length = random.nextInt(4) == 0 ? random.nextInt(bytes.length) : bytes.length;
      try {
        Ewkb.write(
            (Geometry)
                (i % 2 == 0
                    ? Ewkb.read(ByteBuffer.wrap(bytes, 0, length))
                    : TextFormat.parse(Type.GEOMETRY, bytes, 0, length)));
      } catch (SqlException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 39_999);
  }

  @Test
  void deepNestingIsRefused() {
    for (String level : List.of("GEOMETRYCOLLECTION(", "010700000001000000")) {
      assertThatThrownBy(() -> TextFormat.parse(Type.GEOMETRY, level.repeat(100_000)))
          .hasMessageContaining("nested");
    }
  }

  @Test
  void textMustBeUtf8() {
    byte[] latin = "São".getBytes(ISO_8859_1);
    assertThatThrownBy(() -> TextFormat.parse(Type.TEXT, latin, 0, latin.length))
        .hasMessageContaining("UTF8");
  }

  @ParameterizedTest
  @CsvSource({
    "DOUBLE, 0, -0",
    "DOUBLE, NaN, nan",
    "NUMERIC, 1.50, 1.5",
    "INTERVAL, 1 mon, 720 hours"
  })
  void equalValuesHashAlike(Type type, String one, String other) {
    assertThat(ValueOrder.compare(type, TextFormat.parse(type, one), TextFormat.parse(type, other)))
        .isZero();
    assertThat(ValueOrder.hash(type, TextFormat.parse(type, one)))
        .isEqualTo(ValueOrder.hash(type, TextFormat.parse(type, other)));
  }

  @ParameterizedTest
  @CsvSource({"DOUBLE, Infinity, NaN", "TEXT, Z, a", "TEXT, ｚ, 𝔘"})
  void ordersAsPostgreSql(Type type, String less, String greater) {
    assertThat(
            ValueOrder.compare(type, TextFormat.parse(type, less), TextFormat.parse(type, greater)))
        .isNegative();
  }

  @Test
  void modifiersRoundCutOrRefuse() {
    TypeModifiers money = TypeModifierText.parse(Type.NUMERIC, List.of("4", "2"));
    assertThat(money.coerce(new BigDecimal("-1.005"))).isEqualTo(new BigDecimal("-1.01"));
    assertThatThrownBy(() -> money.coerce(new BigDecimal("99.995")))
        .hasMessageContaining("overflow");
    TypeModifiers code = TypeModifierText.parse(Type.VARCHAR, List.of("2"));
    assertThat(code.coerce("ab  ")).isEqualTo("ab");
    assertThatThrownBy(() -> code.coerce("abc")).hasMessageContaining("too long");
    TypeModifiers place = TypeModifierText.parse(Type.GEOMETRY, List.of("point", "4326"));
    assertThat(((Geometry) place.coerce(Geometries.point(1, 2, 0))).getSRID()).isEqualTo(4326);
    assertThatThrownBy(() -> place.coerce(Geometries.point(1, 2, 3857)))
        .hasMessageContaining("SRID");
  }
}
