package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;

/** The body of a client's message, read field by field. */
final class FrontendMessage {
  /** Room for a statement that spells out a giant, but not for one that could fill the heap. */
  static final int MAX_BYTES = (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  private static final int CHUNK_BYTES = 1 << 13;

  private final ByteBuffer body;

  /** Why the body was skipped, if it was. */
  private final SqlException refusal;

  private FrontendMessage(byte[] body, SqlException refusal) {
    this.body = ByteBuffer.wrap(body);
    this.refusal = refusal;
  }

  /**
   * Reads a length and then the body. Memory is taken as the bytes come, not on their promise. A
   * body for which there is no room is skipped, and fails when it is read.
   */
  static FrontendMessage read(DataInputStream input, int maxBytes) throws IOException {
    return readBody(input, readLength(input, maxBytes));
  }

  static FrontendMessage readBody(DataInputStream input, int length) throws IOException {
    byte[] body = {};
    do {
      int done = body.length;
      int next = (int) Math.min(length, Math.max(CHUNK_BYTES, 2L * done));
      try {
        HeapGuard.require(next);
        body = Arrays.copyOf(body, next);
      } catch (SqlException | OutOfMemoryError noRoom) {
        input.skipNBytes(length - done);
        return new FrontendMessage(
            new byte[0],
            noRoom instanceof SqlException refusal
                ? refusal
                : new SqlException(SqlState.OUT_OF_MEMORY, "the gateway is out of memory"));
      }
      input.readFully(body, done, next - done);
    } while (body.length < length);
    return new FrontendMessage(body, null);
  }

  /** Returns a message with the same body, whose reading does not advance this one. */
  FrontendMessage copy() {
    return new FrontendMessage(body.array(), refusal);
  }

  int size() {
    return body.capacity();
  }

  /** The length of the body that follows. */
  static int readLength(DataInputStream input, int maxBytes) throws IOException {
    int length = input.readInt();
    if (length < Integer.BYTES || length > maxBytes) {
      throw new ProtocolException(
          "invalid message length " + length + "; the limit is " + maxBytes + " bytes");
    }
    return length - Integer.BYTES;
  }

  char character() {
    return (char) require(1).get();
  }

  int unsignedShort() {
    return require(Short.BYTES).getChar();
  }

  int integer() {
    return require(Integer.BYTES).getInt();
  }

  /** A length and that many bytes, or null. */
  byte[] value() {
    int length = integer();
    if (length == -1) {
      return null;
    }
    require(length);
    byte[] value = new byte[length];
    body.get(value);
    return value;
  }

  /** A length and that much text. */
  String sizedString() {
    byte[] value = value();
    return value == null ? "" : new String(value, UTF_8);
  }

  /** All that is left, as text. */
  String rest() {
    return UTF_8.decode(body).toString();
  }

  String string() {
    int start = body.position();
    int length = 0;
    while (require(1).get() != 0) {
      length++;
    }
    try {
      return UTF_8.newDecoder().decode(body.slice(start, length)).toString();
    } catch (CharacterCodingException malformed) {
      throw new SqlException(
          SqlState.INVALID_ENCODING,
          "invalid byte sequence for encoding \"UTF8\"",
          null,
          malformed);
    }
  }

  /** Throws if anything is left, such as the rest of a text that has a NUL in it. */
  void requireEnd() {
    if (body.hasRemaining()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message format");
    }
  }

  /** A string that is the last field. */
  String lastString() {
    String last = string();
    requireEnd();
    return last;
  }

  private ByteBuffer require(int bytes) {
    if (refusal != null) {
      throw refusal;
    } else if (bytes < 0 || bytes > body.remaining()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    return body;
  }
}
