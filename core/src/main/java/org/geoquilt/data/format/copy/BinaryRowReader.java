package org.geoquilt.data.format.copy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Reads the rows and fields of PostgreSQL's binary COPY format, without decoding their values. */
final class BinaryRowReader {
  static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  /** As a count of fields it ends the data, and as a field's length it means NULL. */
  static final int NONE = -1;

  /** A reader must refuse any of these flags that it does not know. The lowest means row OIDs. */
  private static final int CRITICAL_FLAGS = 0xFFFF0000;

  private final InputStream input;
  private ByteBuffer buffer = ByteBuffer.allocate(1 << 16).limit(0);
  private long rowNumber;
  private int fieldStart;
  private boolean ended;

  BinaryRowReader(InputStream input) {
    this.input = input;
  }

  /** Moves to the next row and returns how many fields it has, or {@link #NONE} at the end. */
  int nextRow() throws IOException {
    if (ended) {
      return NONE;
    } else if (rowNumber++ == 0) {
      readHeader();
    }
    // As in PostgreSQL, the data may end between rows without a trailer. Go's pgx sends none.
    if (!fill(1)) {
      ended = true;
      return NONE;
    }
    require(Short.BYTES);
    int fields = buffer.getShort();
    ended = fields == NONE;
    if (ended && fill(1)) {
      throw malformed("received copy data after EOF marker");
    }
    return fields;
  }

  /** Moves to the next field, and returns false if it is NULL. */
  boolean nextField() throws IOException {
    require(Integer.BYTES);
    int length = buffer.getInt();
    take(length == NONE ? 0 : length);
    return length != NONE;
  }

  long rowNumber() {
    return rowNumber;
  }

  @SuppressWarnings("ByteBufferBackingArray") // This class allocates the buffer itself.
  byte[] bytes() {
    return buffer.array();
  }

  int start() {
    return fieldStart;
  }

  int end() {
    return buffer.position();
  }

  private void readHeader() throws IOException {
    int length = SIGNATURE.length;
    if (!fill(length) || !Arrays.equals(bytes(), 0, length, SIGNATURE, 0, length)) {
      throw malformed("COPY file signature not recognized");
    }
    take(length);
    require(2 * Integer.BYTES);
    if ((buffer.getInt() & CRITICAL_FLAGS) != 0) {
      throw malformed("unrecognized critical flags in COPY file header");
    }
    take(buffer.getInt());
  }

  private void take(int length) throws IOException {
    if (length < 0) {
      throw malformed("invalid field size");
    } else if (length > CopyLines.MAX_LINE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a field of COPY can have at most " + CopyLines.MAX_LINE_BYTES + " bytes");
    }
    require(length);
    fieldStart = buffer.position();
    buffer.position(fieldStart + length);
  }

  private void require(int length) throws IOException {
    if (!fill(length)) {
      throw malformed("unexpected EOF in COPY data");
    }
  }

  /** The buffer grows only as bytes arrive, whatever length a field claims. */
  private boolean fill(int length) throws IOException {
    while (buffer.remaining() < length) {
      if (buffer.position() > 0) {
        buffer.compact().flip();
      } else if (buffer.limit() == buffer.capacity()) {
        buffer = ByteBuffer.allocate(Math.min(length, 2 * buffer.capacity())).put(buffer).flip();
      }
      int read = input.read(bytes(), buffer.limit(), buffer.capacity() - buffer.limit());
      if (read < 0) {
        return false;
      }
      buffer.limit(buffer.limit() + read);
    }
    return true;
  }

  static SqlException malformed(String message) {
    return new SqlException(SqlState.BAD_COPY_FORMAT, message);
  }
}
