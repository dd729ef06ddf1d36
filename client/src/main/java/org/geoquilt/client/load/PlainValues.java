package org.geoquilt.client.load;

import com.google.common.base.Utf8;
import java.math.BigDecimal;
import org.geoquilt.client.read.CsvLayout;
import org.geoquilt.client.read.DecimalMark;
import org.geoquilt.client.read.FieldValues;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.PlainNumbers;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;

/**
 * Recognises fields that need no interpretation: a column of some type stores them exactly, and
 * COPY would read them as they stand. It may miss such a field, which then takes the general way.
 *
 * @param pointIsDecimal whether 1.234 cannot mean 1234 in this file
 */
record PlainValues(boolean pointIsDecimal) {
  /** As the bits of a double it is a negative zero, which thus takes the general way. */
  static final long NOT_PLAIN = PlainNumbers.NO_INTEGER;

  private static final String DATE = "0000-00-00";
  private static final String TIME = "00:00:00";
  private static final int MICROSECOND_DIGITS = 6;

  /** The layout is null unless the file is CSV. */
  static PlainValues of(CsvLayout csv, InputOptions hints) {
    return new PlainValues(
        csv != null
            && csv.separator() == ','
            && !csv.quotesCommas()
            && hints.values().decimalMark() != DecimalMark.COMMA);
  }

  /** Whether {@link #scalar} knows any value of the type. */
  static boolean readsScalars(Type type) {
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT, DOUBLE, BOOLEAN, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }

  /** Returns {@link #scalar} for each field. A NULL is not plain. */
  long[] scalars(Type type, FieldValues.Slices texts) {
    long[] values = new long[texts.starts().length];
    for (int row = 0; row < values.length; row++) {
      int from = texts.starts()[row];
      values[row] = from < 0 ? NOT_PLAIN : scalar(type, texts.bytes(), from, texts.ends()[row]);
    }
    return values;
  }

  /** Returns a field of CSV as a long or as the bits of a double, or else NOT_PLAIN. */
  long scalar(Type type, byte[] text, int from, int to) {
    if (type.isInteger()) {
      long value = PlainNumbers.integer(text, from, to);
      return Numerics.fits(type, value) ? value : NOT_PLAIN;
    } else if (type == Type.DOUBLE) {
      double value = PlainNumbers.exactDouble(text, from, to, pointIsDecimal);
      return Double.isNaN(value) ? NOT_PLAIN : Double.doubleToRawLongBits(value);
    } else if (type == Type.BOOLEAN) {
      return isWord("true", text, from, to) ? 1 : isWord("false", text, from, to) ? 0 : NOT_PLAIN;
    }
    boolean isIso =
        type == Type.DATE
            ? hasLayout(DATE, text, from, to)
            : type == Type.TIMESTAMP
                ? isTimestamp(text, from, to)
                : type == Type.TIMESTAMPTZ && isTimestamp(text, from, zoneStart(text, from, to));
    try {
      return isIso ? TextFormat.parseLong(type, text, from, to) : NOT_PLAIN;
    } catch (SqlException _) {
      return NOT_PLAIN;
    }
  }

  /** Whether a field of CSV is a number that a numeric column with these modifiers keeps. */
  boolean isNumeric(TypeModifiers modifiers, byte[] text, int from, int to) {
    if (to - from > TypeInference.EXACT_DIGITS
        || !PlainNumbers.isUnambiguous(text, from, to, pointIsDecimal)) {
      return false;
    }
    return modifiers instanceof TypeModifiers.None
        || isKept((BigDecimal) TextFormat.parse(Type.NUMERIC, text, from, to), modifiers);
  }

  static boolean isKept(BigDecimal number, TypeModifiers modifiers) {
    try {
      return number.compareTo((BigDecimal) modifiers.coerce(number)) == 0;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Whether the bytes are UTF-8 without a NUL. */
  static boolean isText(byte[] text, int from, int to) {
    boolean ascii = true;
    for (int at = from; at < to; at++) {
      if (text[at] == 0) {
        return false;
      }
      ascii &= text[at] > 0;
    }
    return ascii || Utf8.isWellFormed(text, from, to - from);
  }

  private static boolean isWord(String word, byte[] text, int from, int to) {
    boolean matches = to - from == word.length();
    for (int at = from; matches && at < to; at++) {
      matches = (text[at] | 0x20) == word.charAt(at - from);
    }
    return matches;
  }

  /** Returns where a zone such as Z, +02 or -05:00 starts, or {@code from} if there is none. */
  private static int zoneStart(byte[] text, int from, int to) {
    if (to - from <= DATE.length() + TIME.length()) {
      return from;
    } else if (text[to - 1] == 'Z') {
      return to - 1;
    }
    int sign = text[to - 3] == ':' ? to - 6 : to - 3;
    return (text[sign] == '+' || text[sign] == '-')
            && hasLayout(sign == to - 3 ? "00" : "00:00", text, sign + 1, to)
        ? sign
        : from;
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
        && PlainNumbers.skipDigits(text, point + 1, to) == to;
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
}
