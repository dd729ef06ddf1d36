package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.geoquilt.data.raster.RasterWkb;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Matrices;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/** Values in the binary format of PostgreSQL's protocol and COPY. No value here is NULL. */
public final class BinaryFormat {
  /** PostgreSQL counts from 2000-01-01. */
  static final long EPOCH_DAYS = 10_957;

  private static final String JSONB_VERSION = "\1";
  private static final short NEGATIVE = 0x4000;
  private static final BigInteger GROUP = BigInteger.valueOf(10_000);

  private static final int GROUP_SIZE = 10_000;
  private static final int DIGITS_THAT_PAD_TO_A_LONG = 15;

  private BinaryFormat() {}

  /** Reads the bytes from {@code from} up to, and without, {@code to}: all of them. */
  public static Object read(Type type, byte[] bytes, int from, int to) {
    return whole(type, bytes, from, to, in -> read(type, in));
  }

  static Object whole(
      Type type, byte[] bytes, int from, int to, Function<ByteBuffer, Object> reading) {
    ByteBuffer in = ByteBuffer.wrap(bytes, from, to - from);
    try {
      Object value = reading.apply(in);
      if (in.hasRemaining()) {
        throw malformed(type);
      }
      return value;
    } catch (BufferUnderflowException e) {
      throw malformed(type);
    }
  }

  private static Object read(Type type, ByteBuffer in) {
    return switch (type) {
      case BOOLEAN -> (Object) (in.get() == 0 ? 0L : 1L);
      case SMALLINT -> (long) in.getShort();
      case INTEGER -> (long) in.getInt();
      case OID -> Integer.toUnsignedLong(in.getInt());
      case BIGINT, H3INDEX -> in.getLong();
      case TIME -> readTime(in);
      case UUID -> new UUID(in.getLong(), in.getLong()).toString();
      case RECORD,
          REGCLASS,
          REGTYPE,
          REGNAMESPACE,
          REGPROC,
          TEXT_MATRIX,
          NAME_MATRIX,
          INTEGER_MATRIX,
          DOUBLE_MATRIX ->
          throw SqlException.unsupported("a " + type.sqlName() + " as input");
      case REAL -> (double) in.getFloat();
      case DOUBLE -> in.getDouble();
      case NUMERIC -> readNumeric(in);
      case DATE -> Times.checkedDate(in.getInt() + EPOCH_DAYS);
      case TIMESTAMP, TIMESTAMPTZ -> Times.timestamp(EPOCH_DAYS, in.getLong());
      case INTERVAL -> readInterval(in);
      case BYTEA -> take(in, in.remaining());
      case RASTER -> RasterWkb.checked(take(in, in.remaining()));
      case GEOMETRY -> Ewkb.read(in);
      case GEOGRAPHY -> Geometries.toGeography(Ewkb.read(in));
      case TEXT, VARCHAR, BPCHAR, NAME, CHAR, JSON, JSONB, XML, UNKNOWN, BOX2D -> {
        take(in, type == Type.JSONB ? JSONB_VERSION.length() : 0);
        byte[] text = take(in, in.remaining());
        yield TextFormat.parse(type, text, 0, text.length);
      }
      default -> readArray(type, in, BinaryFormat::read);
    };
  }

  public static byte[] write(Type type, Object value) {
    return switch (type) {
      case BOOLEAN -> bigEndian((Long) value, 1);
      case SMALLINT -> bigEndian((Long) value, Short.BYTES);
      case INTEGER, OID -> bigEndian((Long) value, Integer.BYTES);
      case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC ->
          bigEndian(NamedOid.oid(value), Integer.BYTES);
      case UUID -> HexFormat.of().parseHex(((String) value).replace("-", ""));
      case JSONB -> (JSONB_VERSION + value).getBytes(UTF_8);
      case RECORD -> throw SqlException.unsupported("a record in the binary format");
      case BIGINT, TIME, H3INDEX -> bigEndian((Long) value, Long.BYTES);
      case REAL -> bigEndian(Float.floatToIntBits(((Double) value).floatValue()), Float.BYTES);
      case DOUBLE -> bigEndian(Double.doubleToLongBits((Double) value), Double.BYTES);
      case NUMERIC -> writeNumeric((BigDecimal) value);
      case DATE -> bigEndian((Long) value - EPOCH_DAYS, Integer.BYTES);
      case TIMESTAMP, TIMESTAMPTZ ->
          bigEndian((Long) value - EPOCH_DAYS * Times.MICROS_PER_DAY, Long.BYTES);
      case INTERVAL -> writeInterval((Interval) value);
      case BYTEA, RASTER -> (byte[]) value;
      case GEOMETRY, GEOGRAPHY -> Ewkb.write((Geometry) value);
      case BOX2D -> TextFormat.printExactly((Box) value).getBytes(UTF_8);
      case TEXT, VARCHAR, BPCHAR, NAME, CHAR, JSON, XML, UNKNOWN ->
          TextFormat.print(type, value).getBytes(UTF_8);
      case TEXT_MATRIX, NAME_MATRIX, INTEGER_MATRIX, DOUBLE_MATRIX ->
          writeArray(type.shown(), Matrices.elements(value), Matrices.lengths(value));
      default -> writeArray(type, (List<?>) value, ((List<?>) value).size());
    };
  }

  private static byte[] bigEndian(long value, int width) {
    byte[] bytes = new byte[width];
    for (int i = 0; i < width; i++) {
      bytes[i] = (byte) (value >> (Byte.SIZE * (width - 1 - i)));
    }
    return bytes;
  }

  private static byte[] take(ByteBuffer in, int length) {
    if (length < 0 || length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  private static long readTime(ByteBuffer in) {
    long micros = in.getLong();
    if (micros < 0 || micros > Times.MICROS_PER_DAY) {
      throw Times.outOfRange("time");
    }
    return micros;
  }

  private static Interval readInterval(ByteBuffer in) {
    long micros = in.getLong();
    int days = in.getInt();
    return new Interval(in.getInt(), days, micros);
  }

  private static byte[] writeInterval(Interval interval) {
    ByteBuffer out = ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES);
    return out.putLong(interval.micros()).putInt(interval.days()).putInt(interval.months()).array();
  }

  /** The count of groups, the first one's weight, the sign, the scale, then the groups. */
  private static BigDecimal readNumeric(ByteBuffer in) {
    int groups = in.getChar();
    int weight = in.getShort();
    short sign = in.getShort();
    int scale = in.getChar();
    if (sign != 0 && sign != NEGATIVE) {
      throw Numerics.notFinite();
    }
    // Four groups fit in a long, and most numbers have no more.
    long leading = 0;
    for (int group = 0; group < Math.min(groups, 4); group++) {
      leading = leading * GROUP.intValue() + in.getChar();
    }
    BigInteger digits = groups <= 4 ? null : BigInteger.valueOf(leading);
    for (int group = 4; group < groups; group++) {
      digits = digits.multiply(GROUP).add(BigInteger.valueOf(in.getChar()));
    }
    int places = (groups - 1 - weight) * Numerics.GROUP_DIGITS;
    BigDecimal value =
        digits == null ? BigDecimal.valueOf(leading, places) : new BigDecimal(digits, places);
    return Numerics.checked(
        (sign == 0 ? value : value.negate()).setScale(scale, RoundingMode.DOWN));
  }

  private static byte[] writeNumeric(BigDecimal value) {
    // A sum can outgrow the format, and its weight would wrap around.
    Numerics.checked(value);
    IntList groups = groupsFromLast(value);
    ByteBuffer out = ByteBuffer.allocate((4 + groups.size()) * Short.BYTES);
    out.putShort((short) groups.size()).putShort((short) Numerics.weight(value));
    out.putShort(value.signum() < 0 ? NEGATIVE : 0).putShort((short) value.scale());
    for (int group = groups.size() - 1; group >= 0; group--) {
      out.putShort((short) groups.getInt(group));
    }
    return out.array();
  }

  /** Returns the digits in base 10,000, from the last that is not zero to the first. */
  private static IntList groupsFromLast(BigDecimal value) {
    int shift = Math.ceilDiv(value.scale(), Numerics.GROUP_DIGITS) * Numerics.GROUP_DIGITS;
    IntList groups = new IntArrayList(value.precision() / Numerics.GROUP_DIGITS + 2);
    long padding = Math.powExact(10L, shift - value.scale());
    if (value.precision() <= DIGITS_THAT_PAD_TO_A_LONG) {
      long rest = Math.abs(value.scaleByPowerOfTen(value.scale()).longValue()) * padding;
      for (; rest != 0; rest /= GROUP_SIZE) {
        addUnlessTrailingZero(groups, (int) (rest % GROUP_SIZE));
      }
      return groups;
    }
    BigInteger rest = value.unscaledValue().abs().multiply(BigInteger.valueOf(padding));
    while (rest.signum() != 0) {
      BigInteger[] split = rest.divideAndRemainder(GROUP);
      addUnlessTrailingZero(groups, split[1].intValue());
      rest = split[0];
    }
    return groups;
  }

  private static void addUnlessTrailingZero(IntList groups, int group) {
    if (group != 0 || !groups.isEmpty()) {
      groups.add(group);
    }
  }

  /**
   * Dimensions, whether there are NULLs, the element type, length and lower bound, the elements.
   */
  static List<Object> readArray(Type type, ByteBuffer in, ValueReader elements) {
    int dimensions = in.getInt();
    take(in, Integer.BYTES);
    // Each database numbers PostGIS's types in its own way, so only the others can be checked.
    int oid = in.getInt();
    Type given =
        oid == type.element().oid() ? type.element() : Type.withOid(oid).orElse(type.element());
    if (given != type.element()
        && !type.element().isSpatial()
        && !(given.isString() && type.element().isString())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "binary data has array element type %s instead of expected %s"
              .formatted(given.sqlName(), type.element().sqlName()));
    }
    List<Object> values = new ArrayList<>();
    if (dimensions == 0) {
      return values;
    }
    int length = in.getInt();
    if (dimensions != 1 || in.getInt() != lowerBound(type)) {
      throw SqlException.unsupported(
          "an array of several dimensions, or that does not start at 1,");
    }
    for (int i = 0; i < length; i++) {
      int size = in.getInt();
      values.add(size == -1 ? null : elements.read(type.element(), take(in, size), 0, size));
    }
    return values;
  }

  private static int lowerBound(Type array) {
    return array.isVector() ? 0 : 1;
  }

  private static byte[] writeArray(Type type, List<?> values, int... lengths) {
    Type element = type.element();
    int dimensions = values.isEmpty() ? 0 : lengths.length;
    List<byte[]> items = new ArrayList<>();
    int size = (3 + 2 * dimensions + values.size()) * Integer.BYTES;
    for (Object value : values) {
      items.add(value == null ? null : write(element, value));
      size += value == null ? 0 : items.getLast().length;
    }
    ByteBuffer out = ByteBuffer.allocate(size);
    out.putInt(dimensions).putInt(items.contains(null) ? 1 : 0).putInt(element.oid());
    for (int dimension = 0; dimension < dimensions; dimension++) {
      out.putInt(lengths[dimension]).putInt(lowerBound(type));
    }
    for (byte[] item : items) {
      out.putInt(item == null ? -1 : item.length).put(item == null ? new byte[0] : item);
    }
    return out.array();
  }

  private static SqlException malformed(Type type) {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format for type " + type.sqlName());
  }
}
