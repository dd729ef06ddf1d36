package org.geoquilt.client.read;

import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;

/** Recognises numbers such as -12.50 in the bytes of CSV, which have just one reading. */
public final class PlainNumbers {
  /** No plain integer has so many digits. */
  public static final long NO_INTEGER = Long.MIN_VALUE;

  private static final int DIGITS_OF_ANY_LONG = 18;

  /** A plain number of at most this length neither overflows nor underflows a double. */
  private static final int MAX_COORDINATE_LENGTH = 40;

  private PlainNumbers() {}

  /** Returns the value of an integer without a plus sign or a leading zero, or NO_INTEGER. */
  public static long integer(byte[] text, int from, int to) {
    int first = from < to && text[from] == '-' ? from + 1 : from;
    if (first == to || to - first > DIGITS_OF_ANY_LONG || (text[first] == '0' && to - from > 1)) {
      return NO_INTEGER;
    }
    long value = 0;
    for (int at = first; at < to; at++) {
      int digit = text[at] - '0';
      if (digit < 0 || digit > 9) {
        return NO_INTEGER;
      }
      value = 10 * value + digit;
    }
    return first == from ? value : -value;
  }

  /** Returns the nearest double to a plain number, and NaN for any other text. */
  static double coordinate(byte[] text, int from, int to, boolean pointIsDecimal) {
    return to - from <= MAX_COORDINATE_LENGTH && isUnambiguous(text, from, to, pointIsDecimal)
        ? TextFormat.parseDouble(Type.DOUBLE, text, from, to)
        : Double.NaN;
  }

  /** Returns the same, but NaN also if the double would not give the text back. */
  public static double exactDouble(byte[] text, int from, int to, boolean pointIsDecimal) {
    double value = coordinate(text, from, to, pointIsDecimal);
    if (to - from <= TypeInference.EXACT_DIGITS || Double.isNaN(value)) {
      return value;
    }
    String shortest = Double.toString(value);
    boolean same = shortest.length() == to - from;
    for (int at = from; same && at < to; at++) {
      same = shortest.charAt(at - from) == text[at];
    }
    return same ? value : Double.NaN;
  }

  /**
   * Whether the text is a plain number that has just one reading.
   *
   * @param pointIsDecimal whether 1.234 cannot mean 1234
   */
  public static boolean isUnambiguous(byte[] text, int from, int to, boolean pointIsDecimal) {
    int decimals = decimals(text, from, to);
    return decimals >= 0 && (pointIsDecimal || decimals != 3);
  }

  /** Returns how many decimals a number such as -12.50 has, or -1 for other text, such as 007. */
  public static int decimals(byte[] text, int from, int to) {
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

  /** Returns the first position that holds no digit, or else the end. */
  public static int skipDigits(byte[] text, int from, int to) {
    int at = from;
    while (at < to && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    return at;
  }
}
