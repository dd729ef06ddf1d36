package org.geoquilt.data.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The binary form of primitive arrays, with frame-of-reference encoding for integers.
 *
 * <pre>
 * integers := length, least value, width (0, 1, 2, 4 or 8), length * (value - least in width bytes)
 * doubles  := length, length * 8 bytes
 * booleans := length, bit set
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // A sink and a source wrap whole arrays.
final class ArrayCodec {
  private static final VarHandle CHAR = view(char[].class);
  private static final VarHandle INT = view(int[].class);
  private static final VarHandle LONG = view(long[].class);

  private ArrayCodec() {}

  private static VarHandle view(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.LITTLE_ENDIAN);
  }

  static void writeLongs(long[] values, ByteSink sink) {
    long least = values.length == 0 ? 0 : values[0];
    long greatest = least;
    for (long value : values) {
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    int width = widthOf(greatest - least);
    sink.writeUnsigned(values.length);
    sink.writeSigned(least);
    sink.writeUnsigned(width);
    // Each offset is written as a long, whose high bytes the next one overwrites.
    ByteBuffer target = sink.reserve((long) width * values.length + Long.BYTES);
    byte[] bytes = target.array();
    int at = target.position();
    for (int i = 0; width > 0 && i < values.length; i++) {
      LONG.set(bytes, at + i * width, values[i] - least);
    }
    target.position(at + width * values.length);
  }

  private static int widthOf(long unsignedSpan) {
    int bytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(unsignedSpan), Byte.SIZE);
    return bytes <= 2 ? bytes : bytes <= 4 ? 4 : 8;
  }

  static long[] readLongs(ByteSource source) {
    int length = source.readIndex();
    long least = source.readSigned();
    int width = source.readIndex();
    ByteBuffer buffer = source.require((long) width * length);
    byte[] bytes = buffer.array();
    int at = buffer.position();
    long[] values = new long[length];
    switch (width) {
      case 0 -> Arrays.fill(values, least);
      case 1 -> {
        for (int i = 0; i < length; i++) {
          values[i] = least + Byte.toUnsignedLong(bytes[at + i]);
        }
      }
      case 2 -> {
        for (int i = 0; i < length; i++) {
          values[i] = least + (char) CHAR.get(bytes, at + Character.BYTES * i);
        }
      }
      case 4 -> {
        for (int i = 0; i < length; i++) {
          values[i] = least + Integer.toUnsignedLong((int) INT.get(bytes, at + Integer.BYTES * i));
        }
      }
      case 8 -> {
        for (int i = 0; i < length; i++) {
          values[i] = least + (long) LONG.get(bytes, at + Long.BYTES * i);
        }
      }
      default -> throw new IllegalArgumentException("integers of " + width + " bytes");
    }
    buffer.position(at + width * length);
    return values;
  }

  static void writeInts(int[] values, ByteSink sink) {
    long[] wide = new long[values.length];
    for (int i = 0; i < wide.length; i++) {
      wide[i] = values[i];
    }
    writeLongs(wide, sink);
  }

  static int[] readInts(ByteSource source) {
    long[] wide = readLongs(source);
    int[] values = new int[wide.length];
    for (int i = 0; i < wide.length; i++) {
      values[i] = Math.toIntExact(wide[i]);
    }
    return values;
  }

  static void writeDoubles(double[] values, ByteSink sink) {
    sink.writeUnsigned(values.length);
    ByteBuffer target = sink.reserve((long) Double.BYTES * values.length);
    target.asDoubleBuffer().put(values);
    target.position(target.position() + Double.BYTES * values.length);
  }

  static double[] readDoubles(ByteSource source) {
    int length = source.readIndex();
    ByteBuffer bytes = source.require((long) Double.BYTES * length);
    double[] values = new double[length];
    bytes.asDoubleBuffer().get(values);
    bytes.position(bytes.position() + Double.BYTES * length);
    return values;
  }

  static void writeBooleans(boolean[] values, ByteSink sink) {
    BitSet bits = new BitSet(values.length);
    for (int i = 0; i < values.length; i++) {
      bits.set(i, values[i]);
    }
    sink.writeUnsigned(values.length);
    sink.writeBytes(bits.toByteArray());
  }

  static boolean[] readBooleans(ByteSource source) {
    boolean[] values = new boolean[source.readIndex()];
    BitSet.valueOf(source.readBytes()).stream().forEach(i -> values[i] = true);
    return values;
  }
}
