package org.geoquilt.data.format.columns;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;

/** Writes the bytes that {@link ColumnBlock} describes. */
final class BlockEncoder {
  static final byte LONGS = 0;
  static final byte DOUBLES = 1;
  static final byte DECIMALS = 2;
  static final byte POINTS = 3;
  static final byte BYTES = 4;
  static final byte DICTIONARY = 5;

  /** No column has more bytes than this beside those that grow with its values. */
  private static final int COLUMN_OVERHEAD = 48;

  private final ByteBuffer out;

  private BlockEncoder(int capacity) {
    out = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  @SuppressWarnings("ByteBufferBackingArray") // This class allocates the buffer itself.
  static byte[] encode(ColumnBlock block) {
    long bound = 2 * ColumnBlock.HEADER_BYTES;
    for (BlockColumn column : block.columns()) {
      bound += COLUMN_OVERHEAD + mostBytes(column);
    }
    if (bound > ColumnBlock.MAX_BYTES) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a block would exceed 1 GiB");
    }
    HeapGuard.require(2 * bound);
    BlockEncoder encoder = new BlockEncoder((int) bound);
    ByteBuffer out = encoder.out;
    out.putInt(ColumnBlock.MAGIC).putInt(0).putInt(block.rows()).putInt(block.columns().size());
    for (int column = 0; column < block.columns().size(); column++) {
      out.putInt(block.types().get(column).oid());
      encoder.put(block.columns().get(column));
    }
    out.putInt(Integer.BYTES, out.position() - ColumnBlock.HEADER_BYTES);
    return Arrays.copyOf(out.array(), out.position());
  }

  private static long mostBytes(BlockColumn column) {
    long rows = column.size();
    return switch (column) {
      case BlockColumn.Longs _, BlockColumn.Doubles _, BlockColumn.Decimals _ ->
          rows * Long.BYTES + rows / Byte.SIZE;
      case BlockColumn.Points _ -> rows * 2 * Double.BYTES;
      case BlockColumn.Bytes bytes ->
          rows * Integer.BYTES + rows / Byte.SIZE + bytes.offsets()[bytes.size()];
      case BlockColumn.Dictionary dictionary ->
          rows * Integer.BYTES + mostBytes(dictionary.entries());
    };
  }

  private void put(BlockColumn column) {
    switch (column) {
      case BlockColumn.Longs(long[] values, boolean[] nulls) -> {
        out.put(LONGS);
        putNulls(nulls);
        putIntegers(values);
      }
      case BlockColumn.Doubles(double[] values, boolean[] nulls) -> {
        out.put(DOUBLES);
        putNulls(nulls);
        putDoubles(values);
      }
      case BlockColumn.Decimals(BlockColumn.Longs unscaled, int scale) -> {
        out.put(DECIMALS).put((byte) scale);
        putNulls(unscaled.nulls());
        putIntegers(unscaled.values());
      }
      case BlockColumn.Points(double[] x, double[] y, int srid) -> {
        out.put(POINTS).putInt(srid);
        putDoubles(x);
        putDoubles(y);
      }
      case BlockColumn.Bytes bytes -> {
        out.put(BYTES);
        putBytes(bytes);
      }
      case BlockColumn.Dictionary(int[] ids, BlockColumn.Bytes entries) -> {
        out.put(DICTIONARY);
        long[] wide = new long[ids.length];
        for (int row = 0; row < wide.length; row++) {
          wide[row] = ids[row];
        }
        putIntegers(wide);
        out.putInt(entries.size());
        putBytes(entries);
      }
    }
  }

  private void putBytes(BlockColumn.Bytes bytes) {
    int[] offsets = bytes.offsets();
    long[] lengths = new long[bytes.size()];
    for (int row = 0; row < lengths.length; row++) {
      lengths[row] = (long) offsets[row + 1] - offsets[row];
    }
    putNulls(bytes.nulls());
    putIntegers(lengths);
    out.put(bytes.data(), 0, offsets[lengths.length]);
  }

  private void putNulls(boolean[] nulls) {
    out.put((byte) (nulls == null ? 0 : 1));
    if (nulls != null) {
      byte[] bits = new byte[Math.ceilDiv(nulls.length, Byte.SIZE)];
      for (int row = 0; row < nulls.length; row++) {
        bits[row >> 3] |= (byte) (nulls[row] ? 1 << (row & 7) : 0);
      }
      out.put(bits);
    }
  }

  private void putDoubles(double[] values) {
    out.asDoubleBuffer().put(values);
    out.position(out.position() + Double.BYTES * values.length);
  }

  /** Each offset is written as a long, whose high bytes the next one overwrites. */
  private void putIntegers(long[] values) {
    long least = values.length == 0 ? 0 : values[0];
    long greatest = least;
    for (long value : values) {
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    int width = bits <= 8 ? 1 : bits <= 16 ? 2 : bits <= 32 ? 4 : 8;
    out.putLong(least).put((byte) width);
    int at = out.position();
    for (int row = 0; row < values.length; row++) {
      out.putLong(at + row * width, values[row] - least);
    }
    out.position(at + values.length * width);
  }
}
