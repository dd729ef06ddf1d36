package org.geoquilt.data.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fast parsers agree with the general ones, which a leading space selects. */
class PlainSpellingsTest {
  @Test
  void testTimestamps() {
    for (String time :
        List.of(" 23:59:59", "T00:00:00", "T24:00:00", " 10:61:00", " 10:00", "T10:00:60")) {
      for (String fraction : List.of("", ".", ".5", ".000120", ".1234567", ".1x")) {
        for (String zone :
            List.of("", "Z", "+00", "-05", "+02:00", "+05:30", "+19", "*02", " BC")) {
          for (Type type : List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
            assertSameAsGeneral(type, "1969-03-29" + time + fraction + zone);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-0.0",
        "007.50",
        "-.5",
        "5.",
        "1.2.3",
        "1-2",
        "-",
        "999999999999999999",
        "1e3"
      })
  void testNumerics(String text) {
    assertSameAsGeneral(Type.NUMERIC, text);
  }

  @Test
  void testNumericsSurviveTheBinaryFormat() {
    Random random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      BigInteger digits =
          new BigInteger(random.nextInt(80), random)
              .multiply(BigInteger.TEN.pow(random.nextInt(9)));
      BigDecimal value =
          new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(30));
      byte[] bytes = BinaryFormat.write(Type.NUMERIC, value);
      assertThat(BinaryFormat.read(Type.NUMERIC, bytes, 0, bytes.length)).isEqualTo(value);
    }
  }

  private static void assertSameAsGeneral(Type type, String text) {
    assertThat(outcome(type, text)).as("%s as %s", text, type).isEqualTo(outcome(type, " " + text));
  }

  private static Object outcome(Type type, String text) {
    try {
      return SessionZone.during(ZoneId.of("Asia/Tokyo"), () -> TextFormat.parse(type, text));
    } catch (SqlException failure) {
      return failure.state();
    }
  }
}
