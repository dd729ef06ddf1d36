package org.geoquilt.data.format;

import java.util.HexFormat;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Decodes hexadecimal digits that are still bytes. */
final class Hex {
  private Hex() {}

  static byte[] decode(byte[] text, int from, int to) {
    if ((to - from) % 2 != 0) {
      throw invalid("invalid hexadecimal data: odd number of digits");
    }
    byte[] bytes = new byte[(to - from) / 2];
    try {
      for (int i = 0, at = from; i < bytes.length; i++, at += 2) {
        bytes[i] =
            (byte)
                (HexFormat.fromHexDigit(text[at] & 0xFF) << 4
                    | HexFormat.fromHexDigit(text[at + 1] & 0xFF));
      }
    } catch (NumberFormatException e) {
      throw invalid("invalid hexadecimal data: " + e.getMessage());
    }
    return bytes;
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
