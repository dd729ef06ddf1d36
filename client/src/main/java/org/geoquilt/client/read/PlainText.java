package org.geoquilt.client.read;

/** Recognises the commonest spellings of values, which are too many to match by patterns. */
public final class PlainText {
  private static final int DIGITS_OF_ANY_LONG = 18;
  private static final int ISO_DATE_LENGTH = "2000-01-01".length();

  private PlainText() {}

  /** Whether it is an integer that fits a bigint, and has neither a sign nor a leading zero. */
  public static boolean isSmallInteger(String text) {
    return !text.isEmpty()
        && text.length() <= DIGITS_OF_ANY_LONG
        && (text.length() == 1 || text.charAt(0) != '0')
        && areDigits(text, 0, text.length());
  }

  /** Whether it has the form 2026-04-17. The day need not exist. */
  static boolean isIsoDate(String text) {
    return text.length() == ISO_DATE_LENGTH && startsWithIsoDate(text);
  }

  static boolean startsWithIsoDate(String text) {
    return text.length() >= ISO_DATE_LENGTH
        && text.charAt(4) == '-'
        && text.charAt(7) == '-'
        && areDigits(text, 0, 4)
        && areDigits(text, 5, 7)
        && areDigits(text, 8, ISO_DATE_LENGTH);
  }

  static boolean endsInDigit(String text) {
    return !text.isEmpty() && areDigits(text, text.length() - 1, text.length());
  }

  private static boolean areDigits(String text, int from, int to) {
    for (int at = from; at < to; at++) {
      if (text.charAt(at) < '0' || text.charAt(at) > '9') {
        return false;
      }
    }
    return true;
  }
}
