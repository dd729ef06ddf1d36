package org.geoquilt.rpc;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The unit in which calls share a connection.
 *
 * <pre>
 * frame = length of the payload: int32, type: int8, call: int32, payload
 * </pre>
 *
 * @param call the number that the caller gave the call, or 0 for a frame about the connection
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record Frame(Kind kind, int call, byte[] payload) {
  static final int HEADER_BYTES = 9;
  static final int MAX_PAYLOAD_BYTES = (64 << 10) - HEADER_BYTES;
  static final byte[] EMPTY = {};

  /** What a frame says. The wire has the ordinals, so a new kind goes at the end. */
  enum Kind {
    /** Either side asks for a sign of life. It is also the caller's first frame. */
    PING,
    PONG,
    /** The caller declares a method, once for each connection. Methods are numbered from 0. */
    METHOD,
    /** The caller begins a call, with a {@link CallHeader}. */
    OPEN,
    /** A piece of a message that goes on in a later frame. */
    PART,
    /** A whole message, or the last piece of one. */
    MESSAGE,
    /** The sender has no more messages. From the handler, it means that the call has succeeded. */
    END,
    /** The handler threw an {@code SqlException}. */
    FAILURE,
    /** The call was refused or broken off, for the reason in the payload. */
    ABORT,
    /** The caller has lost interest. */
    CANCEL,
    /** The receiver has room for so many more bytes of this call's messages. */
    CREDIT,
    /** The handler is at work. */
    ACKNOWLEDGE,
    /** The server is stopping, so new calls need a new connection. */
    CLOSING;

    private static final List<Kind> ALL = List.of(values());

    static Kind of(int code) {
      return ALL.get(code);
    }

    boolean endsOutput() {
      return this == END || this == FAILURE || this == ABORT;
    }
  }

  void writeTo(ByteBuf out) {
    writeTo(out, kind, 0, payload.length);
  }

  /** Writes a frame with a slice of the payload. */
  @SuppressWarnings("EnumOrdinal")
  void writeTo(ByteBuf out, Kind as, int from, int length) {
    out.writeInt(length).writeByte(as.ordinal()).writeInt(call).writeBytes(payload, from, length);
  }
}
