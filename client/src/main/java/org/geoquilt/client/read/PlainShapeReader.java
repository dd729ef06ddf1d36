package org.geoquilt.client.read;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.Hex;
import org.geoquilt.data.format.columns.BytesBuilder;
import org.geoquilt.data.format.copy.HexPoints;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;

/**
 * Reads the usual shapes of a column without making objects: pairs of plain numbers, and WKB or its
 * hexadecimal digits. A <em>plain</em> shape is little-endian and well formed, has finite X and Y
 * alone, and has no empty part and no collection. Any other is left to its row. For one thread.
 */
public final class PlainShapeReader {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle DOUBLES =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HAS_SRID = 0x2000_0000;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int VERTEX_BYTES = 2 * Double.BYTES;
  private static final int POINT = 1;
  private static final int LINE = 2;
  private static final int POLYGON = 3;
  private static final int NOT_PLAIN = -1;

  private final FieldValues first;

  /** It is null unless the shapes are pairs of numbers. */
  private final FieldValues second;

  /** Whether a number with three decimals may be one with a thousands mark instead. */
  private final boolean mayHaveThousands;

  private final byte[] header = new byte[HEADER_BYTES + Integer.BYTES];
  private byte[] decoded = new byte[64];

  // These describe the shape that was read last. Its body is what follows its header.
  private int kind;
  private int srid;
  private byte[] bytes;
  private int bodyStart;
  private int end;
  private double minX;
  private double minY;
  private double maxX;
  private double maxY;

  private PlainShapeReader(
      ParsedRows rows, FieldValues first, FieldValues second, boolean mayHaveThousands) {
    this.first = rows.hasOneSystem() ? first : new FieldValues.ByRow();
    this.second = second;
    this.mayHaveThousands = mayHaveThousands;
  }

  /** Returns a reader for the geometry of rows that have one, and have columns. */
  public static PlainShapeReader ofGeometry(ParsedRows rows, Heading heading, InputOptions hints) {
    List<FieldValues> own = rows.fields().subList(heading.fields().size(), rows.fields().size());
    return new PlainShapeReader(
        rows, own.getFirst(), own.size() == 2 ? own.getLast() : null, !hints.inDegrees());
  }

  /** Returns a reader for the shapes at a position in the rows. */
  public static PlainShapeReader ofField(ParsedRows rows, int value) {
    return new PlainShapeReader(rows, rows.fields().get(value), null, false);
  }

  public boolean isNull(int row) {
    return first.isNull(row) && (second == null || second.isNull(row));
  }

  /** Reads a row's shape, and returns whether it is plain. */
  public boolean read(int row) {
    if (second != null) {
      kind = POINT;
      return point(number(first, row), number(second, row));
    }
    if (!(first instanceof FieldValues.Slices slices) || slices.isNull(row)) {
      return false;
    }
    int from = slices.starts()[row];
    int to = slices.ends()[row];
    if (slices.type() == Type.BYTEA) {
      return readBinary(slices.bytes(), from, to);
    }
    int length = (to - from) / 2;
    decoded = length > decoded.length ? new byte[2 * length] : decoded;
    return Hex.tryDecode(slices.bytes(), from, to, decoded) && readBinary(decoded, 0, length);
  }

  private double number(FieldValues values, int row) {
    if (values.isNull(row)) {
      return Double.NaN;
    } else if (values instanceof FieldValues.Slices texts && texts.type() == Type.UNKNOWN) {
      return PlainNumbers.coordinate(
          texts.bytes(), texts.starts()[row], texts.ends()[row], !mayHaveThousands);
    }
    return values instanceof FieldValues.Scalars numbers && numbers.type() == Type.DOUBLE
        ? Double.longBitsToDouble(numbers.values().values()[row])
        : Double.NaN;
  }

  private boolean point(double x, double y) {
    minX = x;
    maxX = x;
    minY = y;
    maxY = y;
    return HexPoints.isPlain(x) && HexPoints.isPlain(y);
  }

  private boolean readBinary(byte[] source, int from, int to) {
    bytes = source;
    end = to;
    if (to - from < HEADER_BYTES + VERTEX_BYTES || source[from] != 1) {
      return false;
    }
    int type = (int) INTS.get(source, from + 1);
    boolean hasSrid = (type & HAS_SRID) != 0;
    kind = type & ~HAS_SRID;
    srid = hasSrid ? (int) INTS.get(source, from + HEADER_BYTES) : 0;
    bodyStart = from + HEADER_BYTES + (hasSrid ? Integer.BYTES : 0);
    if (kind == POINT) {
      return to - bodyStart == VERTEX_BYTES
          && point(ordinate(bodyStart), ordinate(bodyStart + Double.BYTES));
    }
    minX = Double.POSITIVE_INFINITY;
    minY = Double.POSITIVE_INFINITY;
    maxX = Double.NEGATIVE_INFINITY;
    maxY = Double.NEGATIVE_INFINITY;
    return kind > POINT
        && kind <= 2 * POLYGON
        && passBody(kind, bodyStart) == to
        && Double.isFinite(maxX - minX)
        && Double.isFinite(maxY - minY);
  }

  /** Returns where the body of a shape ends, or NOT_PLAIN. */
  private int passBody(int of, int from) {
    if (of == POINT) {
      return passVertices(from, 1);
    }
    int count = countAt(from);
    int at = from + Integer.BYTES;
    if (of == LINE) {
      return count < 2 ? NOT_PLAIN : passVertices(at, count);
    }
    for (int part = 0; part < count && at != NOT_PLAIN; part++) {
      at = of == POLYGON ? passRing(at) : passPart(of - POLYGON, at);
    }
    return count < 1 ? NOT_PLAIN : at;
  }

  private int passPart(int of, int at) {
    return end - at >= HEADER_BYTES && bytes[at] == 1 && (int) INTS.get(bytes, at + 1) == of
        ? passBody(of, at + HEADER_BYTES)
        : NOT_PLAIN;
  }

  private int passRing(int from) {
    int count = countAt(from);
    int at = from + Integer.BYTES;
    int after = count < 4 ? NOT_PLAIN : passVertices(at, count);
    return after != NOT_PLAIN
            && ordinate(at) == ordinate(after - VERTEX_BYTES)
            && ordinate(at + Double.BYTES) == ordinate(after - Double.BYTES)
        ? after
        : NOT_PLAIN;
  }

  /** A NaN stays in the bounds, where the caller finds it. */
  private int passVertices(int from, int count) {
    if (count > (end - from) / VERTEX_BYTES) {
      return NOT_PLAIN;
    }
    for (int vertex = 0; vertex < count; vertex++) {
      double x = ordinate(from + vertex * VERTEX_BYTES);
      double y = ordinate(from + vertex * VERTEX_BYTES + Double.BYTES);
      minX = Math.min(minX, x);
      maxX = Math.max(maxX, x);
      minY = Math.min(minY, y);
      maxY = Math.max(maxY, y);
    }
    return from + count * VERTEX_BYTES;
  }

  private int countAt(int at) {
    return end - at < Integer.BYTES ? 0 : (int) INTS.get(bytes, at);
  }

  private double ordinate(int at) {
    return (double) DOUBLES.get(bytes, at);
  }

  public GeometryType kind() {
    return GeometryType.ALL.get(kind - 1);
  }

  public boolean isPoint() {
    return kind == POINT;
  }

  /** Returns the shape's own SRID, or 0. */
  public int srid() {
    return srid;
  }

  /** Shapes with equal headers have the same kind and the same SRID of their own. */
  public long header() {
    return (long) srid << Integer.SIZE | kind;
  }

  public double minX() {
    return minX;
  }

  public double minY() {
    return minY;
  }

  double maxX() {
    return maxX;
  }

  double maxY() {
    return maxY;
  }

  /** Whether the shape lies on the globe, if it is in degrees. */
  public boolean isOnGlobe() {
    return minX >= -180 && maxX <= 180 && minY >= -90 && maxY <= 90;
  }

  /** Adds the shape as EWKB with this SRID. */
  public void addTo(BytesBuilder out, int newSrid) {
    if (kind == POINT) {
      out.add(Ewkb.writePoint(minX, minY, newSrid));
      return;
    }
    header[0] = 1;
    INTS.set(header, 1, newSrid == 0 ? kind : kind | HAS_SRID);
    INTS.set(header, HEADER_BYTES, newSrid);
    out.add(header, 0, newSrid == 0 ? HEADER_BYTES : header.length);
    out.extend(bytes, bodyStart, end);
  }
}
