package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The text forms of integers, floating-point numbers and numerics. */
final class NumberText {
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");
  private static final int DOUBLE_DIGITS = 15;
  private static final int REAL_DIGITS = 6;

  private static final int DIGITS_OF_ANY_LONG = 18;

  private NumberText() {}

  static long parseInteger(Type type, byte[] text, int from, int to) {
    int at = Ascii.skipSpace(text, from, to);
    int end = Ascii.trimEnd(text, at, to);
    boolean negative = at < end && text[at] == '-';
    at += negative || (at < end && text[at] == '+') ? 1 : 0;
    if (at == end) {
      throw InputErrors.invalid(type, text, from, to);
    }
    try {
      long negated = 0;
      for (; at < end; at++) {
        if (!Ascii.isDigit(text[at])) {
          throw InputErrors.invalid(type, text, from, to);
        }
        negated = Math.subtractExact(Math.multiplyExact(negated, 10), text[at] - '0');
      }
      long value = negative ? negated : Math.negateExact(negated);
      if (!Numerics.fits(type, value)) {
        throw outOfRange("value ", type, text, from, to);
      }
      return value;
    } catch (ArithmeticException e) {
      throw outOfRange("value ", type, text, from, to);
    }
  }

  static double parseFloating(Type type, byte[] text, int from, int to) {
    int at = Ascii.skipSpace(text, from, to);
    int end = Ascii.trimEnd(text, at, to);
    if (at == end || !(Ascii.isDigit(text[end - 1]) || text[end - 1] == '.')) {
      String word = new String(text, at, end - at, ISO_8859_1);
      if (!NOT_FINITE.matcher(word).matches()) {
        throw InputErrors.invalid(type, text, from, to);
      }
      double infinity = text[at] == '-' ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
      return (text[end - 1] | 0x20) == 'n' ? Double.NaN : infinity;
    }
    try {
      double value =
          type == Type.REAL
              ? JavaFloatParser.parseFloat(text, at, end - at)
              : JavaDoubleParser.parseDouble(text, at, end - at);
      if (Double.isInfinite(value) || (value == 0 && hasSignificantDigit(text, at, end))) {
        throw outOfRange("", type, text, from, to);
      }
      return value;
    } catch (NumberFormatException e) {
      throw InputErrors.invalid(type, text, from, to);
    }
  }

  private static boolean hasSignificantDigit(byte[] text, int from, int to) {
    for (int at = from; at < to && (text[at] | 0x20) != 'e'; at++) {
      if (text[at] >= '1' && text[at] <= '9') {
        return true;
      }
    }
    return false;
  }

  /** Reads digits with an optional minus and point, if they fit a long; otherwise returns null. */
  private static BigDecimal parseShortNumeric(byte[] text, int from, int to) {
    if (to == from || to - from > DIGITS_OF_ANY_LONG || !Ascii.isDigit(text[to - 1])) {
      return null;
    }
    boolean negative = text[from] == '-';
    long unscaled = 0;
    int scale = 0;
    for (int at = negative ? from + 1 : from; at < to; at++) {
      if (Ascii.isDigit(text[at])) {
        unscaled = unscaled * 10 + (text[at] - '0');
      } else if (text[at] == '.' && scale == 0) {
        scale = to - at - 1;
      } else {
        return null;
      }
    }
    return BigDecimal.valueOf(negative ? -unscaled : unscaled, scale);
  }

  static BigDecimal parseNumeric(byte[] text, int from, int to) {
    BigDecimal plain = parseShortNumeric(text, from, to);
    if (plain != null) {
      return plain;
    }
    int at = Ascii.skipSpace(text, from, to);
    String digits = new String(text, at, Ascii.trimEnd(text, at, to) - at, ISO_8859_1);
    if (digits.length() > Numerics.MAX_WHOLE_DIGITS + Numerics.MAX_SCALE) {
      throw Numerics.overflow();
    }
    try {
      return Numerics.checked(new BigDecimal(digits));
    } catch (NumberFormatException e) {
      throw NOT_FINITE.matcher(digits).matches()
          ? Numerics.notFinite()
          : InputErrors.invalid(Type.NUMERIC, text, from, to);
    }
  }

  /** The shortest digits that read back as the value, laid out as C's {@code %g} would. */
  static String printFloating(Type type, double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    if (Math.abs(value) >= 1e-3 && Math.abs(value) < (type == Type.REAL ? 1e6 : 1e7)) {
      // Here Java's digits need no correction, and it prints them without an exponent.
      String plain = type == Type.REAL ? Float.toString((float) value) : Double.toString(value);
      if (!plain.contains("E") && (plain.endsWith(".0") || !plain.endsWith("0"))) {
        return plain.endsWith(".0") ? plain.substring(0, plain.length() - 2) : plain;
      }
    }
    BigDecimal digits = shortest(type, value);
    int exponent = digits.precision() - digits.scale() - 1;
    return exponent < -4 || exponent >= (type == Type.REAL ? REAL_DIGITS : DOUBLE_DIGITS)
        ? scientific(digits, "%+03d")
        : digits.toPlainString();
  }

  /**
   * Java's digits, with two corrections. Java never prints fewer than two; and it accepts digits
   * exactly halfway to the next value, which can happen only where values are whole numbers.
   */
  private static BigDecimal shortest(Type type, double value) {
    boolean real = type == Type.REAL;
    BigDecimal digits =
        new BigDecimal(real ? Float.toString((float) value) : Double.toString(value))
            .stripTrailingZeros();
    double gap = real ? Math.ulp((float) value) : Math.ulp(value);
    if (gap < 2 && Math.abs(value) > 100 * gap) {
      return digits;
    }
    BigDecimal exact = new BigDecimal(value);
    for (int precision = gap < 2 ? 1 : digits.precision(); ; precision++) {
      BigDecimal rounded =
          precision == digits.precision()
              ? digits
              : exact.round(new MathContext(precision, RoundingMode.HALF_EVEN));
      BigDecimal twiceTheError = rounded.subtract(exact).abs().multiply(BigDecimal.TWO);
      boolean readsBack = (real ? rounded.floatValue() : rounded.doubleValue()) == value;
      if (readsBack && twiceTheError.compareTo(new BigDecimal(gap)) < 0) {
        return rounded.stripTrailingZeros();
      }
    }
  }

  static String scientific(BigDecimal digits, String exponentFormat) {
    int exponent = digits.precision() - digits.scale() - 1;
    return digits.scaleByPowerOfTen(-exponent).toPlainString()
        + "e"
        + String.format(Locale.ROOT, exponentFormat, exponent);
  }

  private static SqlException outOfRange(String prefix, Type type, byte[] text, int from, int to) {
    return new SqlException(
        SqlState.NUMERIC_OUT_OF_RANGE,
        prefix
            + InputErrors.quoted(text, from, to)
            + " is out of range for type "
            + type.sqlName());
  }
}
