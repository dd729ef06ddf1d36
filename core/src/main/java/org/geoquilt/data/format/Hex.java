package org.geoquilt.data.format;

import java.util.HexFormat;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Decodes hexadecimal digits that are still bytes. */
public final class Hex {
  /** The value of each byte as a digit, or -1. */
  private static final int[] DIGITS =
      IntStream.range(0, 256)
          .map(each -> HexFormat.isHexDigit(each) ? HexFormat.fromHexDigit(each) : -1)
          .toArray();

  private Hex() {}

  static byte[] decode(byte[] text, int from, int to) {
    if ((to - from) % 2 != 0) {
      throw invalid("invalid hexadecimal data: odd number of digits");
    }
    byte[] bytes = new byte[(to - from) / 2];
    if (!tryDecode(text, from, to, bytes)) {
      try {
        IntStream.range(from, to).forEach(at -> HexFormat.fromHexDigit(text[at] & 0xFF));
      } catch (NumberFormatException e) {
        throw invalid("invalid hexadecimal data: " + e.getMessage());
      }
    }
    return bytes;
  }

  /** Writes the bytes to the start of an array, and returns whether the text is pairs of digits. */
  public static boolean tryDecode(byte[] text, int from, int to, byte[] bytes) {
    int signs = 0;
    for (int i = 0; i < (to - from) / 2; i++) {
      int octet = octetAt(text, from + 2 * i);
      signs |= octet;
      bytes[i] = (byte) octet;
    }
    return signs >= 0 && (to - from) % 2 == 0;
  }

  /** Returns the value of two digits, or a negative number if they are none. */
  public static int octetAt(byte[] text, int at) {
    return DIGITS[text[at] & 0xFF] << 4 | DIGITS[text[at + 1] & 0xFF];
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
