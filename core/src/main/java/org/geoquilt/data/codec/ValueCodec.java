package org.geoquilt.data.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/** The binary form of a boxed SQL value, as {@code Type} describes them: a tag, then the value. */
public final class ValueCodec {
  private static final int NULL = 0;
  private static final int LONG = 1;
  private static final int DOUBLE = 2;
  private static final int TEXT = 3;
  private static final int NUMERIC = 4;
  private static final int INTERVAL = 5;
  private static final int BYTES = 6;
  private static final int GEOMETRY = 7;
  private static final int ARRAY = 8;
  private static final int BOX = 9;
  private static final int STORED = 10;

  private ValueCodec() {}

  static void write(Object value, ByteSink sink) {
    switch (value) {
      case null -> sink.writeUnsigned(NULL);
      case Long number -> tagged(LONG, sink).writeSigned(number);
      case Double number -> tagged(DOUBLE, sink).writeDouble(number);
      case String text -> tagged(TEXT, sink).writeText(text);
      case byte[] bytes -> tagged(BYTES, sink).writeBytes(bytes);
      case Geometry geometry -> tagged(GEOMETRY, sink).writeGeometry(geometry);
      case List<?> values -> writeAll(values.toArray(), tagged(ARRAY, sink));
      case Box box -> {
        tagged(BOX, sink).writeDouble(box.minX());
        sink.writeDouble(box.minY());
        sink.writeDouble(box.maxX());
        sink.writeDouble(box.maxY());
      }
      case BigDecimal number -> {
        tagged(NUMERIC, sink).writeBytes(number.unscaledValue().toByteArray());
        sink.writeSigned(number.scale());
      }
      case Interval interval -> {
        tagged(INTERVAL, sink).writeSigned(interval.months());
        sink.writeSigned(interval.days());
        sink.writeSigned(interval.micros());
      }
      case UnreadValue unread -> {
        tagged(STORED, sink).writeName(unread.type().name());
        sink.writeUnread(unread);
      }
      default -> throw new IllegalArgumentException(value.getClass() + " is not an SQL value");
    }
  }

  private static ByteSink tagged(int tag, ByteSink sink) {
    sink.writeUnsigned(tag);
    return sink;
  }

  static Object read(ByteSource source) {
    int tag = source.readIndex();
    return switch (tag) {
      case NULL -> null;
      case LONG -> source.readSigned();
      case DOUBLE -> source.readDouble();
      case TEXT -> source.readText();
      case BYTES -> source.readBytes();
      case GEOMETRY -> source.readGeometry();
      case ARRAY -> Collections.unmodifiableList(Arrays.asList(readAll(source)));
      case BOX ->
          new Box(
              source.readDouble(), source.readDouble(), source.readDouble(), source.readDouble());
      case NUMERIC -> new BigDecimal(new BigInteger(source.readBytes()), (int) source.readSigned());
      case INTERVAL ->
          new Interval((int) source.readSigned(), (int) source.readSigned(), source.readSigned());
      case STORED -> source.readStored(Type.valueOf(source.readName()));
      default -> throw new IllegalArgumentException("a value with tag " + tag);
    };
  }

  static void writeAll(Object[] values, ByteSink sink) {
    sink.writeUnsigned(values.length);
    for (Object value : values) {
      write(value, sink);
    }
  }

  static Object[] readAll(ByteSource source) {
    Object[] values = new Object[source.readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = read(source);
    }
    return values;
  }

  /** Bytes that, unlike PostgreSQL's binary format, keep the names. */
  public static byte[] pack(Object boxed) {
    ByteSink sink = new ByteSink();
    write(boxed, sink);
    return sink.toBytes();
  }

  public static Object unpack(byte[] packed) {
    return read(new ByteSource(packed));
  }
}
