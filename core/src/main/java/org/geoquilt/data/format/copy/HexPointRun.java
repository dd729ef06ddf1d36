package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.locationtech.jts.geom.Point;

/**
 * Reads a run of points in hexadecimal EWKB as coordinates, with no object for each. The first of a
 * batch is parsed and checked in the usual way. A field with the same header has the same kind,
 * dimensions and SRID, so only its coordinates are left to check.
 */
final class HexPointRun {
  private static final int ORDINATE_DIGITS = 2 * Double.BYTES;
  private static final int COORDINATE_DIGITS = 2 * ORDINATE_DIGITS;

  /** This is a little-endian point without Z or M, and with or without an SRID. */
  private static final Pattern FIRST_POINT =
      Pattern.compile("01010000(00|20\\p{XDigit}{8})\\p{XDigit}{32}");

  private static final int MOST_DIGITS = 50;

  private final byte[] header;
  private final int srid;
  private final DoubleArrayList x = new DoubleArrayList();
  private final DoubleArrayList y = new DoubleArrayList();

  private HexPointRun(byte[] header, int srid) {
    this.header = header;
    this.srid = srid;
  }

  /** Returns a run that starts with a field and its checked value, or null if none can. */
  static HexPointRun startingWith(Object value, byte[] text, int from, int to) {
    if (!(value instanceof Point point)
        || to - from > MOST_DIGITS
        || !FIRST_POINT.matcher(new String(text, from, to - from, ISO_8859_1)).matches()) {
      return null;
    }
    HexPointRun run =
        new HexPointRun(Arrays.copyOfRange(text, from, to - COORDINATE_DIGITS), point.getSRID());
    return run.tryAdd(text, from, to) ? run : null;
  }

  /** Adds a field, unless it is anything but a finite point with the run's header. */
  boolean tryAdd(byte[] text, int from, int to) {
    int coordinates = from + header.length;
    if (to - coordinates != COORDINATE_DIGITS
        || !Arrays.equals(text, from, coordinates, header, 0, header.length)) {
      return false;
    }
    double pointX = ordinate(text, coordinates);
    double pointY = ordinate(text, coordinates + ORDINATE_DIGITS);
    return isPlain(pointX) && isPlain(pointY) && x.add(pointX) && y.add(pointY);
  }

  /**
   * A geometry shows a negative zero as zero to all who compute with it, and a column would not.
   */
  private static boolean isPlain(double ordinate) {
    return Double.isFinite(ordinate) && Double.compare(ordinate, -0.0) != 0;
  }

  /** Returns NaN if a character is no hexadecimal digit. */
  private static double ordinate(byte[] text, int from) {
    long bits = 0;
    for (int at = from; at < from + ORDINATE_DIGITS; at++) {
      int digit = text[at] & 0xFF;
      if (!HexFormat.isHexDigit(digit)) {
        return Double.NaN;
      }
      bits = bits << 4 | HexFormat.fromHexDigit(digit);
    }
    return Double.longBitsToDouble(Long.reverseBytes(bits));
  }

  Vector points() {
    return new ComputedPoints(new PointColumn(x.toDoubleArray(), y.toDoubleArray(), srid));
  }
}
