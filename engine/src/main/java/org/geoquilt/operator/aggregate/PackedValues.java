package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.codec.ValueCodec;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/**
 * Many values of one type as one bytea, for a state that is a collection.
 *
 * <pre>
 * packed  = varint(count) (integer* | double* | value*) | varint(1) bitmap | varint(0) gaps
 * gaps    = varint(count) varint(gap)+          a sparse set of integers, each less the one before it
 * bitmap  = first:i64 word:i64+                  integers that lie close together; see {@link Bitmap}
 * integer = varint(zigzag)                      the whole of a vector of longs without NULL
 * double  = 8 bytes                             likewise
 * value   = varint(0) | varint(length + 1) binary-form
 * </pre>
 *
 * The count's lowest bit says which: it is doubled, plus one for integers or doubles.
 */
final class PackedValues {
  private static final int MAX_VARINT_BYTES = 10;

  private PackedValues() {}

  static byte[] pack(Type type, Vector flat) {
    ByteBuffer out =
        switch (flat) {
          case LongVector longs when AccumulatorInput.notNull(flat) == null ->
              packIntegers(longs.values());
          case DoubleVector doubles when AccumulatorInput.notNull(flat) == null ->
              packDoubles(doubles.values());
          default -> packValues(type, flat);
        };
    byte[] packed = new byte[out.position()];
    out.get(0, packed);
    return packed;
  }

  /** A set of integers, of which the first word has those from 64 times {@code firstWord}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Bitmap(long firstWord, long[] words) {
    int count() {
      int count = 0;
      for (long word : words) {
        count += Long.bitCount(word);
      }
      return count;
    }

    long[] values() {
      long[] values = new long[count()];
      copyTo(values);
      return values;
    }

    /** Writes the values in ascending order, and returns their number. */
    int copyTo(long[] values) {
      int next = 0;
      for (int word = 0; word < words.length; word++) {
        for (long bits = words[word]; bits != 0; bits &= bits - 1) {
          values[next++] = (firstWord + word) * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
      }
      return next;
    }
  }

  /**
   * Delta encoding, for integers whose order does not matter. The ids in one region tend to lie
   * close together, so most take one byte however large they are. It sorts the array.
   */
  static byte[] packSet(long[] values) {
    Arrays.sort(values);
    ByteBuffer out = ByteBuffer.allocate(MAX_VARINT_BYTES * (values.length + 1)).put((byte) 0);
    writeVarint(out, values.length);
    long previous = 0;
    for (long value : values) {
      writeVarint(out, value - previous);
      previous = value;
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  private static long[] readGaps(ByteBuffer in) {
    long[] values = new long[(int) readVarint(in)];
    long previous = 0;
    for (int row = 0; row < values.length; row++) {
      previous += readVarint(in);
      values[row] = previous;
    }
    return values;
  }

  /** Packs it as gaps if those are smaller, at about a byte each. */
  static byte[] pack(Bitmap set) {
    int bytes = 1 + Long.BYTES * (1 + set.words.length);
    if (set.count() < bytes) {
      return packSet(set.values());
    }
    ByteBuffer out = ByteBuffer.allocate(bytes).put((byte) 1).putLong(set.firstWord);
    out.asLongBuffer().put(set.words);
    return out.array();
  }

  /** Returns null unless the values are packed as a bitmap. */
  static Bitmap unpackBitmap(byte[] packed) {
    if (packed[0] != 1 || packed.length == 1) {
      return null;
    }
    LongBuffer in = ByteBuffer.wrap(packed).position(1).asLongBuffer();
    Bitmap set = new Bitmap(in.get(), new long[in.remaining()]);
    in.get(set.words);
    return set;
  }

  private static ByteBuffer packIntegers(long[] values) {
    ByteBuffer out = ByteBuffer.allocate(MAX_VARINT_BYTES * (values.length + 1));
    writeVarint(out, 2L * values.length + 1);
    for (long value : values) {
      writeVarint(out, (value << 1) ^ (value >> 63));
    }
    return out;
  }

  private static ByteBuffer packDoubles(double[] values) {
    ByteBuffer out = ByteBuffer.allocate(MAX_VARINT_BYTES + Double.BYTES * values.length);
    writeVarint(out, 2L * values.length + 1);
    out.asDoubleBuffer().put(values);
    return out.position(out.position() + Double.BYTES * values.length);
  }

  /** The values of many states, one after the other, and the group that each belongs to. */
  record Unpacked(Vector values, int[] groups) {}

  static Unpacked unpack(Type type, Vector states, int[] groups) {
    List<Batch> parts = new ArrayList<>();
    IntArrayList groupOfValue = new IntArrayList();
    for (int row = 0; row < groups.length; row++) {
      Vector values = unpack(type, (byte[]) states.get(row));
      parts.add(new Batch(values.size(), List.of(values)));
      for (int i = 0; i < values.size(); i++) {
        groupOfValue.add(groups[row]);
      }
    }
    return new Unpacked(Batch.concat(List.of(type), parts).column(0), groupOfValue.toIntArray());
  }

  private static ByteBuffer packValues(Type type, Vector flat) {
    byte[][] forms = new byte[flat.size()][];
    int bytes = MAX_VARINT_BYTES;
    for (int row = 0; row < forms.length; row++) {
      forms[row] = flat.isNull(row) ? new byte[0] : write(type, flat.get(row));
      bytes = Math.addExact(bytes, MAX_VARINT_BYTES + forms[row].length);
    }
    ByteBuffer out = ByteBuffer.allocate(bytes);
    writeVarint(out, 2L * forms.length);
    for (int row = 0; row < forms.length; row++) {
      writeVarint(out, flat.isNull(row) ? 0 : forms[row].length + 1L);
      out.put(forms[row]);
    }
    return out;
  }

  static Vector unpack(Type type, byte[] packed) {
    Bitmap set = unpackBitmap(packed);
    if (set != null) {
      return new LongVector(set.values());
    }
    ByteBuffer in = ByteBuffer.wrap(packed);
    long header = readVarint(in);
    int count = (int) (header / 2);
    if (header == 0 && in.hasRemaining()) {
      return new LongVector(readGaps(in));
    } else if (header % 2 == 1 && type.storage() == Type.Storage.DOUBLE) {
      double[] values = new double[count];
      in.asDoubleBuffer().get(values);
      return new DoubleVector(values);
    } else if (header % 2 == 1) {
      long[] values = new long[count];
      for (int row = 0; row < count; row++) {
        long zigzag = readVarint(in);
        values[row] = (zigzag >>> 1) ^ -(zigzag & 1);
      }
      return new LongVector(values);
    }
    Object[] values = new Object[count];
    for (int row = 0; row < count; row++) {
      int length = (int) readVarint(in) - 1;
      if (length >= 0) {
        values[row] = read(type, packed, in.position(), in.position() + length);
        in.position(in.position() + length);
      }
    }
    return Vector.of(type, values);
  }

  private static void writeVarint(ByteBuffer out, long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private static long readVarint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Whether the binary format lacks such values, or would drop their names. */
  private static boolean isPackedWhole(Type type) {
    return type == Type.RECORD || type.isMatrix() || type.lasting() != type;
  }

  private static byte[] write(Type type, Object value) {
    return isPackedWhole(type) ? ValueCodec.pack(value) : BinaryFormat.write(type, value);
  }

  private static Object read(Type type, byte[] bytes, int from, int to) {
    return isPackedWhole(type)
        ? ValueCodec.unpack(Arrays.copyOfRange(bytes, from, to))
        : StoredValues.decode(type, bytes, from, to);
  }
}
