package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The data of COPY FROM STDIN, whose rows may be cut across messages anywhere. The stream ends only
 * when the client says that it is done: a broken connection throws, so half a file is never loaded.
 */
final class CopyInput extends InputStream {
  private final DataInputStream input;
  private int remaining;
  private boolean done;

  CopyInput(DataInputStream input) {
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    while (remaining == 0 && !done) {
      readHeader();
    }
    if (done) {
      return -1;
    }
    int count = input.read(target, offset, Math.min(length, remaining));
    if (count < 0) {
      throw new EOFException();
    }
    remaining -= count;
    return count;
  }

  private void readHeader() throws IOException {
    int type = input.readUnsignedByte();
    if (type == 'd') {
      remaining = FrontendMessage.readLength(input, Integer.MAX_VALUE);
      return;
    }
    FrontendMessage message = FrontendMessage.read(input, StartupMessage.MAX_BYTES);
    switch (type) {
      case 'c' -> done = true;
      case 'f' ->
          throw new SqlException(
              SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.string());
      case 'H', 'S' -> {} // Sent by drivers that did not know their statement was a COPY.
      default -> throw new ProtocolException("unexpected message type " + type + " during COPY");
    }
  }

  /** Leaves the connection at the start of a message, even if the load failed inside one. */
  @Override
  public void close() throws IOException {
    input.skipNBytes(remaining);
    remaining = 0;
  }
}
