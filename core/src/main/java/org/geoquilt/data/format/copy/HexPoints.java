package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import org.geoquilt.data.format.Hex;

/**
 * Reads points in hexadecimal EWKB without making objects. Such a text is a header, which has the
 * kind, the dimensions and the SRID, and then the two coordinates.
 */
public final class HexPoints {
  private static final int ORDINATE_DIGITS = 2 * Double.BYTES;
  private static final int COORDINATE_DIGITS = 2 * ORDINATE_DIGITS;

  /** This is a little-endian point without Z or M, and with or without an SRID. */
  private static final Pattern POINT =
      Pattern.compile("01010000(00|20\\p{XDigit}{8})\\p{XDigit}{32}");

  private static final int MOST_DIGITS = 50;

  private HexPoints() {}

  /** Returns the header, if the text is a point that this class can read. */
  static Optional<byte[]> headerOf(byte[] text, int from, int to) {
    return to - from <= MOST_DIGITS
            && POINT.matcher(new String(text, from, to - from, ISO_8859_1)).matches()
        ? Optional.of(Arrays.copyOfRange(text, from, to - COORDINATE_DIGITS))
        : Optional.empty();
  }

  /** Whether the text has this header, and the length of a point. */
  static boolean hasHeader(byte[] header, byte[] text, int from, int to) {
    return to - from == header.length + COORDINATE_DIGITS
        && Arrays.equals(text, from, from + header.length, header, 0, header.length);
  }

  /** Of the point that ends here. It returns NaN if a character is no hexadecimal digit. */
  static double x(byte[] text, int end) {
    return ordinate(text, end - COORDINATE_DIGITS);
  }

  static double y(byte[] text, int end) {
    return ordinate(text, end - ORDINATE_DIGITS);
  }

  /**
   * A geometry shows a negative zero as zero to all who compute with it, and a column would not.
   */
  public static boolean isPlain(double ordinate) {
    return Double.isFinite(ordinate) && Double.compare(ordinate, -0.0) != 0;
  }

  private static double ordinate(byte[] text, int from) {
    long low = fourOctets(text, from);
    long high = fourOctets(text, from + ORDINATE_DIGITS / 2);
    return (low | high) < 0 ? Double.NaN : Double.longBitsToDouble(high << Integer.SIZE | low);
  }

  /** Returns them as an unsigned little-endian number, or a negative one for a bad digit. */
  private static long fourOctets(byte[] text, int at) {
    return Hex.octetAt(text, at)
        | (long) Hex.octetAt(text, at + 2) << 8
        | (long) Hex.octetAt(text, at + 4) << 16
        | (long) Hex.octetAt(text, at + 6) << 24;
  }
}
