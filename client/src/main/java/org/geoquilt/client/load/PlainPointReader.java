package org.geoquilt.client.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import org.geoquilt.client.read.CsvBlock;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.copy.HexPoints;
import org.geoquilt.data.type.Type;

/**
 * Reads the points of CSV lines that differ from a first row's point only in their coordinates. So
 * whatever holds for that one's kind, dimensions and SRID holds for all. For one thread.
 */
final class PlainPointReader {
  /** A plain number of at most this length neither overflows nor underflows a double. */
  private static final int MAX_COORDINATE_LENGTH = 40;

  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private final int value;

  /** The digits before the coordinates; null if X and Y are two numbers, from this value on. */
  private final byte[] header;

  /** Whether a number with three decimals may be one with a thousands mark instead. */
  private final boolean mayHaveThousands;

  private double x;
  private double y;

  private PlainPointReader(int value, byte[] header, boolean mayHaveThousands) {
    this.mayHaveThousands = mayHaveThousands;
    this.value = value;
    this.header = header;
  }

  /** For the file's geometry. */
  static Optional<PlainPointReader> ofGeometry(
      Heading heading, InputOptions hints, InputRow first) {
    int value = heading.fields().size();
    return switch (heading.geometryFields().size()) {
      case 1 -> ofHexField(value, first);
      case 2 -> Optional.of(new PlainPointReader(value, null, !hints.inDegrees()));
      default -> Optional.empty();
    };
  }

  static Optional<PlainPointReader> ofHexField(int value, InputRow first) {
    return headerOf(first.values().get(value))
        .map(header -> new PlainPointReader(value, header, false));
  }

  /** The text may be null. */
  static Optional<byte[]> headerOf(String text) {
    return Optional.ofNullable(text)
        .map(given -> given.getBytes(US_ASCII))
        .flatMap(bytes -> HexPoints.headerOf(bytes, 0, bytes.length));
  }

  boolean isNull(CsvBlock.Line line) {
    return line.isNull(value) && (header != null || line.isNull(value + 1));
  }

  /** Reads the line's point, and returns whether it has a finite one like the first. */
  boolean read(CsvBlock.Line line) {
    if (header == null) {
      x = number(line, value);
      y = number(line, value + 1);
    } else if (HexPoints.hasHeader(header, line.bytes(), line.start(value), line.end(value))) {
      x = HexPoints.x(line.bytes(), line.end(value));
      y = HexPoints.y(line.bytes(), line.end(value));
    } else {
      return false;
    }
    return HexPoints.isPlain(x) && HexPoints.isPlain(y);
  }

  private double number(CsvBlock.Line line, int at) {
    int from = line.start(at);
    int to = line.end(at);
    return to - from <= MAX_COORDINATE_LENGTH
            && PlainValues.isUnambiguous(line.bytes(), from, to, !mayHaveThousands)
        ? TextFormat.parseDouble(Type.DOUBLE, line.bytes(), from, to)
        : Double.NaN;
  }

  /** Whether the point that was last read lies on the globe, if it is in degrees. */
  boolean isOnGlobe() {
    return Math.abs(x) <= 180 && Math.abs(y) <= 90;
  }

  /** Appends the coordinates that were last read from this line, as hexadecimal EWKB has them. */
  void appendCoordinates(CsvBlock.Line line, ByteBuffer out) {
    if (header != null) {
      out.put(line.bytes(), line.start(value) + header.length, HexPoints.COORDINATE_DIGITS);
    } else {
      out.put((digits(x) + digits(y)).getBytes(US_ASCII));
    }
  }

  private static String digits(double ordinate) {
    return HEX.toHexDigits(Long.reverseBytes(Double.doubleToRawLongBits(ordinate)));
  }
}
