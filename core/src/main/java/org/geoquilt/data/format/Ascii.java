package org.geoquilt.data.format;

/** White space and digits in a range of bytes, as C's library sees them. */
public final class Ascii {
  private Ascii() {}

  /** The first position that is not white space, or {@code to}. */
  static int skipSpace(byte[] text, int from, int to) {
    int at = from;
    while (at < to && isSpace(text[at])) {
      at++;
    }
    return at;
  }

  /** The end of the range without its trailing white space. */
  static int trimEnd(byte[] text, int from, int to) {
    int end = to;
    while (end > from && isSpace(text[end - 1])) {
      end--;
    }
    return end;
  }

  public static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
