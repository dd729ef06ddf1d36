package org.geoquilt.client.load;

import java.math.BigDecimal;
import org.geoquilt.client.read.CsvBlock;
import org.geoquilt.client.read.CsvLayout;
import org.geoquilt.client.read.DecimalMark;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.copy.ByteSearch;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;

/**
 * Recognises CSV fields that need no interpretation: a column of some type stores them exactly, and
 * COPY reads them as they stand. It may miss such a field, which then takes the general way.
 *
 * @param pointIsDecimal whether 1.234 cannot mean 1234 in this file
 */
record PlainValues(boolean pointIsDecimal) {
  private static final String DATE = "0000-00-00";
  private static final String TIME = "00:00:00";
  private static final int MICROSECOND_DIGITS = 6;

  static PlainValues of(CsvLayout csv, InputOptions hints) {
    return new PlainValues(
        csv.separator() == ','
            && !csv.quotesCommas()
            && hints.values().decimalMark() != DecimalMark.COMMA);
  }

  /** The value must not be NULL. */
  boolean isPlain(Type type, CsvBlock.Line line, int value) {
    byte[] text = line.bytes();
    int from = line.start(value);
    int to = line.end(value);
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT ->
          to - from <= TypeInference.EXACT_DIGITS
              && decimals(text, from, to) == 0
              && (type == Type.BIGINT || parses(type, text, from, to));
      case DOUBLE, NUMERIC ->
          to - from <= TypeInference.EXACT_DIGITS && isUnambiguous(text, from, to, pointIsDecimal);
      case DATE -> hasLayout(DATE, text, from, to) && parses(type, text, from, to);
      case TIMESTAMP -> isTimestamp(text, from, to) && parses(type, text, from, to);
      case TIMESTAMPTZ ->
          text[to - 1] == 'Z' && isTimestamp(text, from, to - 1) && parses(type, text, from, to);
      case TEXT ->
          text[from] != '\\'
              && ByteSearch.indexOfAny(text, from, to, (byte) ',', (byte) '"', (byte) '"') == to;
      default -> false;
    };
  }

  /** Whether the text is a plain number that has just one reading. */
  static boolean isUnambiguous(byte[] text, int from, int to, boolean pointIsDecimal) {
    int decimals = decimals(text, from, to);
    return decimals >= 0 && (pointIsDecimal || decimals != 3);
  }

  /** Whether a plain number is kept exactly by a numeric column's precision and scale. */
  static boolean fitsPrecision(TypeModifiers modifiers, CsvBlock.Line line, int value) {
    try {
      Object number =
          TextFormat.parse(Type.NUMERIC, line.bytes(), line.start(value), line.end(value));
      return ((BigDecimal) number).compareTo((BigDecimal) modifiers.coerce(number)) == 0;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Returns how many decimals a number such as -12.50 has, or -1 for other text, such as 007. */
  static int decimals(byte[] text, int from, int to) {
    int first = from < to && text[from] == '-' ? from + 1 : from;
    int point = skipDigits(text, first, to);
    if (point == first || (text[first] == '0' && point > first + 1)) {
      return -1;
    }
    if (point == to) {
      return 0;
    }
    return text[point] == '.' && point + 1 < to && skipDigits(text, point + 1, to) == to
        ? to - point - 1
        : -1;
  }

  private static int skipDigits(byte[] text, int from, int to) {
    int at = from;
    while (at < to && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    return at;
  }

  private static boolean isTimestamp(byte[] text, int from, int to) {
    int time = from + DATE.length() + 1;
    int point = time + TIME.length();
    return point <= to
        && hasLayout(DATE, text, from, time - 1)
        && (text[time - 1] == 'T' || text[time - 1] == ' ')
        && hasLayout(TIME, text, time, point)
        && (point == to || isFraction(text, point, to));
  }

  private static boolean isFraction(byte[] text, int point, int to) {
    return text[point] == '.'
        && point + 1 < to
        && to - point - 1 <= MICROSECOND_DIGITS
        && skipDigits(text, point + 1, to) == to;
  }

  /** A zero in the layout stands for any digit. */
  private static boolean hasLayout(String layout, byte[] text, int from, int to) {
    boolean matches = to - from == layout.length();
    for (int at = from; matches && at < to; at++) {
      char wanted = layout.charAt(at - from);
      matches = wanted == '0' ? text[at] >= '0' && text[at] <= '9' : text[at] == wanted;
    }
    return matches;
  }

  private static boolean parses(Type type, byte[] text, int from, int to) {
    try {
      long _ = TextFormat.parseLong(type, text, from, to);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }
}
