package org.geoquilt.client.load;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Finds the values that COPY would accept, but round or cut to make them fit their column.
 *
 * <p>Unless {@code --round} is given, these make a bad row:
 *
 * <ul>
 *   <li>a time of day in a {@code date}, a date in a {@code time}, and a zone other than UTC in a
 *       type without one;
 *   <li>more decimals than the column has, which for times is at most six;
 *   <li>more digits than a {@code real} or a {@code double precision} gives back, and a fraction in
 *       an integer;
 *   <li>spaces beyond the length of a {@code varchar}.
 * </ul>
 */
final class ExactValues {
  private static final Pattern BEYOND_MICROSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");
  private static final Pattern TIME_OF_DAY =
      Pattern.compile("(?i)\\s*T?[\\d:.]+\\s*([ap]m)?\\s*(z|utc|[-+]00(:?00)?)?\\s*");

  /** Any decimal of so many digits comes back from a real. */
  private static final int REAL_DIGITS = 6;

  private ExactValues() {}

  /**
   * Throws SqlException unless the column keeps all that the text says.
   *
   * @param parsed the text as a value of the column's type
   * @param stored that value after the column's precision or length was applied
   */
  static void require(Type type, String text, Object parsed, Object stored) {
    boolean isExact =
        switch (type) {
          case REAL, DOUBLE -> isExactFloat(type, text.strip(), (Double) parsed);
          case NUMERIC -> ((BigDecimal) parsed).compareTo((BigDecimal) stored) == 0;
          case DATE ->
              !hasMoreThanADate(text)
                  || (isWholeMicroseconds(text)
                      && isUtc(text)
                      && instant(text) == (Long) parsed * Times.MICROS_PER_DAY);
          case TIMESTAMP -> parsed.equals(stored) && isWholeMicroseconds(text) && isUtc(text);
          case TIME ->
              parsed.equals(stored)
                  && isWholeMicroseconds(text)
                  && TIME_OF_DAY.matcher(text).matches();
          case TIMESTAMPTZ, INTERVAL -> parsed.equals(stored) && isWholeMicroseconds(text);
          case VARCHAR, NAME, CHAR -> text.equals(stored);
          default -> true;
        };
    if (!isExact) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" would be rounded or cut to the %s \"%s\"; give the column a type that holds it, or allow that with --round"
              .formatted(text, type.sqlName(), TextFormat.print(type, stored)));
    }
  }

  /**
   * Spells out a binary float that is a whole number, if its column would keep more digits than the
   * float's shortest text has. The real 134217744 is written 1.3421774e+08, for example.
   */
  static String widened(String text, Type field, Type column) {
    if ((field != Type.REAL && field != Type.DOUBLE)
        || column == field
        || !TypeInference.isNumber(column)) {
      return text;
    }
    double value = (Double) TextFormat.parse(field, text);
    return value != 0
            && value == Math.rint(value)
            && Math.abs(value) <= 0x1p64
            && text.equals(TextFormat.print(field, value))
        ? new BigDecimal(value).toPlainString()
        : text;
  }

  /** A whole number that is written with a fraction, as pandas writes 3.0, as an integer. */
  static String asInteger(String text, boolean round) {
    if (text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
      return text;
    }
    BigDecimal number = (BigDecimal) TextFormat.parse(Type.NUMERIC, text);
    BigDecimal whole = number.setScale(0, RoundingMode.HALF_UP);
    return round || whole.compareTo(number) == 0 ? whole.toPlainString() : text;
  }

  /** Whether the value gives the text back, in the fewest digits or in as many as the text has. */
  private static boolean isExactFloat(Type type, String text, double value) {
    boolean isShort =
        text.length() <= (type == Type.REAL ? REAL_DIGITS : TypeInference.EXACT_DIGITS);
    if (!Double.isFinite(value) || value == 0 || (isShort && Math.abs(value) >= Float.MIN_NORMAL)) {
      return true;
    }
    BigDecimal written = (BigDecimal) TextFormat.parse(Type.NUMERIC, text);
    MathContext digits =
        new MathContext(written.stripTrailingZeros().precision(), RoundingMode.HALF_EVEN);
    return new BigDecimal(value, digits).compareTo(written) == 0
        || new BigDecimal(TextFormat.print(type, value)).compareTo(written) == 0;
  }

  private static boolean hasMoreThanADate(String text) {
    return text.length() > "2000-01-01".length();
  }

  private static boolean isWholeMicroseconds(String text) {
    return text.indexOf('.') < 0 || !BEYOND_MICROSECONDS.matcher(text).find();
  }

  /** A load's session is in UTC, so a type without a zone keeps the instant of such a text. */
  private static boolean isUtc(String text) {
    return instant(text) == (Long) TextFormat.parse(Type.TIMESTAMP, text);
  }

  private static long instant(String text) {
    return (Long) TextFormat.parse(Type.TIMESTAMPTZ, text);
  }
}
