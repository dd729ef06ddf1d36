package org.geoquilt.client.read;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;

/** Infers types from text. When in doubt it says text, which loses nothing. */
public final class TypeInference {
  /** With a leading zero or plus sign it is a code, such as a postcode or a telephone number. */
  private static final Pattern INTEGER = Pattern.compile("-?(0|[1-9]\\d*)");

  private static final Pattern DECIMAL =
      Pattern.compile("-?((0|[1-9]\\d*)(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d+)?");

  /** With points or hyphens, a short year needs padded fields, for 1.2.10 is a version. */
  private static final Pattern TIME =
      Pattern.compile(
          """
          (?: \\d{4} (?: -\\d\\d?-\\d\\d? | /\\d\\d?/\\d\\d? | \\.\\d\\d\\.\\d\\d )
            | \\d\\d? (?<mark>[-/.]|\\.\\s) \\d\\d? \\k<mark> \\d{4}
            | \\d\\d?/\\d\\d?/\\d\\d | \\d\\d-\\d\\d-\\d\\d | \\d\\d\\.\\d\\d\\.\\d\\d
            | \\d\\d? [-\\s] [a-z]{3,9} [-\\s] (?:\\d{4}|\\d\\d)
            | [a-z]{3,9} \\s \\d\\d? ,?\\s \\d{4} )
          (?<time> (?:T|,?\\s+) \\d\\d?:\\d\\d (?: :\\d\\d (?:\\.\\d+)? )? (?:\\s?[ap]m)?
            (?<zone> \\s? (?: Z | UTC | GMT | [-+]\\d\\d(?::?\\d\\d)? ) )? )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  /** So many decimal digits always come back from a double. */
  public static final int EXACT_DIGITS = 15;

  private static final MathContext ALL_DIGITS = new MathContext(17, RoundingMode.HALF_EVEN);

  private TypeInference() {}

  /** UNKNOWN for NULL. */
  public static Type of(String text) {
    if (text == null) {
      return Type.UNKNOWN;
    }
    if (PlainText.isSmallInteger(text)) {
      return Type.BIGINT;
    }
    if (PlainText.isIsoDate(text)) {
      return ifItParses(Type.DATE, text);
    }
    if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      return Type.BOOLEAN;
    }
    if (INTEGER.matcher(text).matches()) {
      return ifItParses(Type.BIGINT, text);
    }
    if (!DECIMAL.matcher(text).matches()) {
      return ofTime(text);
    }
    Type type = ifItParses(Type.DOUBLE, text);
    return type == Type.DOUBLE && !survivesDouble(text) ? ifItParses(Type.NUMERIC, text) : type;
  }

  /**
   * Whether a finite number is how its nearest double is written: in the fewest digits, or with a
   * fraction in the 17 that many programs use.
   */
  public static boolean survivesDouble(String text) {
    double nearest = Double.parseDouble(text);
    if (nearest == 0 || (text.length() <= EXACT_DIGITS && Math.abs(nearest) >= Double.MIN_NORMAL)) {
      return true;
    }
    BigDecimal number = new BigDecimal(text);
    return BigDecimal.valueOf(nearest).compareTo(number) == 0
        || (!INTEGER.matcher(text).matches()
            && new BigDecimal(nearest, ALL_DIGITS).compareTo(number) == 0);
  }

  /** A date or a timestamp, in any order of its fields, or else text. */
  static Type ofTime(String text) {
    Matcher parts = TIME.matcher(text);
    if (!parts.matches()) {
      return Type.TEXT;
    }
    Type timestamp = parts.group("zone") == null ? Type.TIMESTAMP : Type.TIMESTAMPTZ;
    DateSpelling date = DateSpelling.of(text).orElse(null);
    String iso =
        date == null ? text : date.possibleOrders().stream().map(date::in).findAny().orElse("");
    return ifItParses(parts.group("time") == null ? Type.DATE : timestamp, iso);
  }

  /** A type for the values of both. */
  public static Type common(Type first, Type second) {
    if (first == second || second == Type.UNKNOWN) {
      return first;
    }
    if (first == Type.UNKNOWN) {
      return second;
    }
    if (first.isInteger() && second.isInteger()) {
      return Type.BIGINT;
    }
    if (isNumber(first) && isNumber(second)) {
      return first == Type.NUMERIC || second == Type.NUMERIC ? Type.NUMERIC : Type.DOUBLE;
    }
    return EnumSet.of(first, second).equals(EnumSet.of(Type.DATE, Type.TIMESTAMP))
        ? Type.TIMESTAMP
        : Type.TEXT;
  }

  public static boolean isNumber(Type type) {
    return type.isInteger() || type == Type.REAL || type == Type.DOUBLE || type == Type.NUMERIC;
  }

  private static Type ifItParses(Type type, String text) {
    try {
      TextFormat.parse(type, text);
      return type;
    } catch (SqlException _) {
      return Type.TEXT;
    }
  }
}
