package org.geoquilt.data.codec;

import java.nio.ByteBuffer;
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
final class ArrayCodec {
  private ArrayCodec() {}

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
    ByteBuffer target = sink.reserve((long) width * values.length);
    for (int i = 0; width > 0 && i < values.length; i++) {
      long offset = values[i] - least;
      switch (width) {
        case 1 -> target.put((byte) offset);
        case 2 -> target.putShort((short) offset);
        case 4 -> target.putInt((int) offset);
        default -> target.putLong(offset);
      }
    }
  }

  private static int widthOf(long unsignedSpan) {
    int bytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(unsignedSpan), Byte.SIZE);
    return bytes <= 2 ? bytes : bytes <= 4 ? 4 : 8;
  }

  static long[] readLongs(ByteSource source) {
    int length = source.readIndex();
    long least = source.readSigned();
    int width = source.readIndex();
    ByteBuffer bytes = source.require((long) width * length);
    long[] values = new long[length];
    for (int i = 0; i < length; i++) {
      values[i] = least + readOffset(bytes, width);
    }
    return values;
  }

  private static long readOffset(ByteBuffer bytes, int width) {
    return switch (width) {
      case 0 -> 0;
      case 1 -> Byte.toUnsignedLong(bytes.get());
      case 2 -> Short.toUnsignedLong(bytes.getShort());
      case 4 -> Integer.toUnsignedLong(bytes.getInt());
      case 8 -> bytes.getLong();
      default -> throw new IllegalArgumentException("integers of " + width + " bytes");
    };
  }

  static void writeInts(int[] values, ByteSink sink) {
    writeLongs(Arrays.stream(values).asLongStream().toArray(), sink);
  }

  static int[] readInts(ByteSource source) {
    return Arrays.stream(readLongs(source)).mapToInt(Math::toIntExact).toArray();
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
