package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/** The body of a client's message, read field by field. */
final class Message {
  /** Room for a statement that spells out a giant, but not for one that could fill the heap. */
  static final int MAX_BYTES = (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  private final ByteBuffer body;

  private Message(byte[] body) {
    this.body = ByteBuffer.wrap(body);
  }

  /** Reads a length and then the body. Memory is taken as the bytes come, not on their promise. */
  static Message read(DataInputStream input, int maxBytes) throws IOException {
    int length = readLength(input, maxBytes);
    byte[] body = input.readNBytes(length);
    if (body.length < length) {
      throw new EOFException();
    }
    return new Message(body);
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

  private ByteBuffer require(int bytes) {
    if (bytes < 0 || bytes > body.remaining()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    return body;
  }
}
