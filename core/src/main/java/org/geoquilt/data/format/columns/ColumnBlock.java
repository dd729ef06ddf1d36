package org.geoquilt.data.format.columns;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Some rows, by column. All numbers are little-endian, and an {@code int} has four bytes.
 *
 * <pre>
 * block    := "GQC1" length:int rows:int columns:int column*     the length is of what follows it
 * column   := oid:int ( 0 nulls integers | 1 nulls doubles       Longs, Doubles
 *                     | 2 scale:byte nulls integers              Decimals
 *                     | 3 srid:int doubles doubles               Points
 *                     | 4 bytes | 5 integers entries:int bytes ) Bytes, Dictionary
 * bytes    := nulls integers byte*                               the integers are the lengths
 * nulls    := 0 | 1 bit*                                         padded to whole bytes
 * integers := least:long width:byte offset*                      each of 1, 2, 4 or 8 bytes
 * </pre>
 *
 * @param types those of the columns. {@link Type#UNKNOWN} means values as COPY's text has them,
 *     without escapes, which are then parsed as their table's column demands
 */
public record ColumnBlock(int rows, List<Type> types, List<BlockColumn> columns) {
  public static final int MAX_ROWS = 1 << 16;
  public static final int MAX_BYTES = 1 << 30;
  static final int MAGIC = 'G' | 'Q' << 8 | 'C' << 16 | '1' << 24;
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Until more has arrived, a block's claim to be longer than this gets it no memory. */
  private static final int TRUSTED_BYTES = 1 << 18;

  public ColumnBlock {
    types = List.copyOf(types);
    columns = List.copyOf(columns);
    if (rows > MAX_ROWS
        || types.size() != columns.size()
        || columns.stream().anyMatch(column -> column.size() != rows)) {
      throw new IllegalArgumentException("the columns do not make a block of " + rows + " rows");
    }
  }

  /** The batch may have at most {@link #MAX_ROWS} rows. */
  public static ColumnBlock of(List<Type> types, Batch batch) {
    List<BlockColumn> columns = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      columns.add(BlockColumn.of(types.get(column), batch.column(column)));
    }
    return new ColumnBlock(batch.size(), types, columns);
  }

  /**
   * Returns the type in which COPY TO's blocks have values of this one. What has no binary form, or
   * loses its name in it, comes as text.
   */
  public static Type exportedType(Type type) {
    return type.lasting() != type
            || type == Type.RECORD
            || type == Type.RECORD_ARRAY
            || type == Type.UNKNOWN
        ? Type.TEXT
        : type;
  }

  public byte[] toBytes() {
    return BlockEncoder.encode(this);
  }

  /** Reads what {@link #toBytes} or {@link #nextFrame} returned, and checks its structure. */
  public static ColumnBlock parse(byte[] frame) {
    return BlockDecoder.decode(frame);
  }

  /** Returns a frame's first column, which must be a bigint without NULLs, and reads no other. */
  public static long[] idsOf(byte[] frame) {
    return BlockDecoder.ids(frame);
  }

  /** Overwrites what {@link #idsOf} has returned with values that lie no further apart. */
  public static void replaceIds(byte[] frame, long[] ids) {
    BlockDecoder.replaceIds(frame, ids);
  }

  /** Returns a block of these rows. */
  public ColumnBlock take(int[] wanted) {
    return new ColumnBlock(
        wanted.length, types, columns.stream().map(column -> column.take(wanted)).toList());
  }

  /** Returns the number of rows that a frame claims to have. */
  public static int rowsOf(byte[] frame) {
    return ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN).getInt(HEADER_BYTES);
  }

  /** Returns the bytes of the next block, or null if the input has ended before it. */
  public static byte[] nextFrame(InputStream input) throws IOException {
    return nextFrame(input, MAX_BYTES);
  }

  /** The same, but it refuses a block of more than so many bytes. */
  public static byte[] nextFrame(InputStream input, int mostBytes) throws IOException {
    byte[] frame = input.readNBytes(HEADER_BYTES);
    if (frame.length == 0) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
    if (frame.length < HEADER_BYTES || header.getInt() != MAGIC) {
      throw malformed("the data is not a block of columns");
    }
    long length = HEADER_BYTES + Integer.toUnsignedLong(header.getInt());
    if (length > mostBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a block of columns can have at most " + mostBytes + " bytes");
    } else if (length < HEADER_BYTES + 2 * Integer.BYTES) {
      throw malformed("a block of columns is too short");
    }
    while (frame.length < length) {
      int have = frame.length;
      frame = Arrays.copyOf(frame, (int) Math.min(length, Math.max(TRUSTED_BYTES, 4L * have)));
      if (input.readNBytes(frame, have, frame.length - have) < frame.length - have) {
        throw malformed("unexpected EOF in COPY data");
      }
    }
    return frame;
  }

  static SqlException malformed(String message) {
    return new SqlException(SqlState.BAD_COPY_FORMAT, message);
  }
}
