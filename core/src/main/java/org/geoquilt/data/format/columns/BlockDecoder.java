package org.geoquilt.data.format.columns;

import static org.geoquilt.data.format.columns.ColumnBlock.malformed;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.runtime.HeapGuard;

/**
 * Reads the bytes that {@link ColumnBlock} describes. They are not trusted: every value takes at
 * least a byte, so a block cannot make it allocate more than some times its own length.
 */
final class BlockDecoder {
  /** A value of one byte becomes a long, and then an offset or an id. */
  private static final int MOST_GROWTH = 12;

  private final ByteBuffer in;

  private BlockDecoder(byte[] frame) {
    in = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
  }

  static ColumnBlock decode(byte[] frame) {
    return read(frame, BlockDecoder::block);
  }

  /** See {@link ColumnBlock#idsOf}. */
  static long[] ids(byte[] frame) {
    return read(frame, decoder -> decoder.integers(decoder.skipToIds()));
  }

  /** See {@link ColumnBlock#replaceIds}. */
  static void replaceIds(byte[] frame, long[] ids) {
    BlockDecoder decoder = new BlockDecoder(frame);
    decoder.skipToIds();
    long least = Arrays.stream(ids).min().orElse(0);
    int width = decoder.in.putLong(least).get();
    int at = decoder.in.position();
    for (long id : ids) {
      require(width == Long.BYTES || (id - least) >>> (Byte.SIZE * width) == 0, "range of ids");
      for (int octet = 0; octet < width; octet++) {
        frame[at++] = (byte) ((id - least) >>> (Byte.SIZE * octet));
      }
    }
  }

  /** Returns the number of rows. */
  private int skipToIds() {
    int rows = rows();
    require(in.getInt() > 0 && in.getInt() == Type.BIGINT.oid(), "first column");
    require(in.get() == BlockEncoder.LONGS && nulls(rows) == null, "first column");
    return rows;
  }

  private static <T> T read(byte[] frame, Function<BlockDecoder, T> reading) {
    try {
      return reading.apply(new BlockDecoder(frame));
    } catch (BufferUnderflowException _) {
      throw malformed("a block of columns ends too early");
    }
  }

  private int rows() {
    require(in.getInt() == ColumnBlock.MAGIC && in.getInt() == in.remaining(), "header");
    int rows = in.getInt();
    require(rows >= 0 && rows <= ColumnBlock.MAX_ROWS, "number of rows or columns");
    return rows;
  }

  private ColumnBlock block() {
    int rows = rows();
    int count = in.getInt();
    require(count >= 0, "number of rows or columns");
    HeapGuard.require(in.remaining() + MOST_GROWTH * Math.min(in.remaining(), (long) rows * count));
    List<Type> types = new ArrayList<>();
    List<BlockColumn> columns = new ArrayList<>();
    for (int column = 0; column < count; column++) {
      Type type = Type.withOid(in.getInt()).orElse(null);
      require(type != null, "type");
      types.add(type);
      columns.add(column(type, rows));
    }
    require(!in.hasRemaining(), "length");
    return new ColumnBlock(rows, types, columns);
  }

  private BlockColumn column(Type type, int rows) {
    byte kind = in.get();
    if (kind == BlockEncoder.LONGS && type.storage() == Type.Storage.LONG) {
      return longs(rows);
    } else if (kind == BlockEncoder.DOUBLES && type.storage() == Type.Storage.DOUBLE) {
      boolean[] nulls = nulls(rows);
      return new BlockColumn.Doubles(doubles(rows), nulls);
    } else if (kind == BlockEncoder.DECIMALS && type == Type.NUMERIC) {
      int scale = in.get();
      require(scale >= 0 && scale <= DecimalVector.MAX_DIGITS, "scale");
      return new BlockColumn.Decimals(longs(rows), scale);
    } else if (kind == BlockEncoder.POINTS && type.isSpatial()) {
      int srid = in.getInt();
      return new BlockColumn.Points(doubles(rows), doubles(rows), srid);
    }
    require(kind == BlockEncoder.BYTES || kind == BlockEncoder.DICTIONARY, "kind of column");
    return kind == BlockEncoder.BYTES ? bytes(rows) : dictionary(rows);
  }

  private BlockColumn.Longs longs(int rows) {
    boolean[] nulls = nulls(rows);
    return new BlockColumn.Longs(integers(rows), nulls);
  }

  private BlockColumn.Dictionary dictionary(int rows) {
    long[] wide = integers(rows);
    int count = in.getInt();
    require(count >= 0 && count <= ColumnBlock.MAX_ROWS, "number of entries");
    int[] ids = new int[rows];
    for (int row = 0; row < rows; row++) {
      require(wide[row] >= -1 && wide[row] < count, "id of an entry");
      ids[row] = (int) wide[row];
    }
    BlockColumn.Bytes entries = bytes(count);
    require(entries.nulls() == null, "entry");
    return new BlockColumn.Dictionary(ids, entries);
  }

  private BlockColumn.Bytes bytes(int rows) {
    boolean[] nulls = nulls(rows);
    long[] lengths = integers(rows);
    int[] offsets = new int[rows + 1];
    int left = in.remaining();
    for (int row = 0; row < rows; row++) {
      require(lengths[row] >= 0 && lengths[row] <= left - offsets[row], "length of a value");
      offsets[row + 1] = offsets[row] + (int) lengths[row];
    }
    byte[] data = new byte[offsets[rows]];
    in.get(data);
    return new BlockColumn.Bytes(offsets, data, nulls);
  }

  /** Returns null if no row is NULL. */
  private boolean[] nulls(int rows) {
    byte flag = in.get();
    require(flag == 0 || flag == 1, "mark for NULLs");
    if (flag == 0) {
      return null;
    }
    int at = skip(Math.ceilDiv(rows, Byte.SIZE));
    boolean[] nulls = new boolean[rows];
    boolean any = false;
    for (int row = 0; row < rows; row++) {
      nulls[row] = (in.get(at + (row >> 3)) >> (row & 7) & 1) != 0;
      any |= nulls[row];
    }
    return any ? nulls : null;
  }

  private double[] doubles(int rows) {
    int at = skip(rows * Double.BYTES);
    double[] values = new double[rows];
    in.slice(at, rows * Double.BYTES).order(in.order()).asDoubleBuffer().get(values);
    return values;
  }

  private long[] integers(int rows) {
    long least = in.getLong();
    int width = in.get();
    require(width == 1 || width == 2 || width == 4 || width == 8, "width of integers");
    int at = skip(rows * width);
    long[] values = new long[rows];
    // A long is read that ends where the offset does. The nine bytes just read lie before it.
    int shift = Long.SIZE - Byte.SIZE * width;
    for (int row = 0; row < rows; row++) {
      values[row] = least + (in.getLong(at + (row + 1) * width - Long.BYTES) >>> shift);
    }
    return values;
  }

  /** Returns where the skipped bytes start. */
  private int skip(int bytes) {
    if (bytes > in.remaining()) {
      throw new BufferUnderflowException();
    }
    in.position(in.position() + bytes);
    return in.position() - bytes;
  }

  private static void require(boolean sound, String what) {
    if (!sound) {
      throw malformed("a block of columns has an invalid " + what);
    }
  }
}
