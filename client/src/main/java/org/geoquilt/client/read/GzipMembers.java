package org.geoquilt.client.read;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;

/**
 * Unpacks gzip (RFC 1952), which must be whole members to its last byte. The JDK's reader takes a
 * later member whose header is cut or damaged for the end of the data.
 */
final class GzipMembers extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final long MAGIC_AND_DEFLATE = 0x08_8b_1f;
  private static final int HAS_HEADER_SUM = 2;
  private static final int HAS_EXTRA = 4;
  private static final int HAS_NAME = 8;
  private static final int HAS_COMMENT = 16;
  private static final int TIME_AND_ORIGIN_BYTES = 6;

  private final PushbackInputStream in;
  private final byte[] packed = new byte[BUFFER_BYTES];
  private final Inflater inflater = new Inflater(true);
  private final CRC32 sum = new CRC32();
  private int filled;
  private boolean begun;
  private boolean ended;

  GzipMembers(InputStream in) {
    this.in = new PushbackInputStream(in, BUFFER_BYTES);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (!begun) {
      beginMember();
    }
    while (length > 0 && !ended) {
      int count = inflate(into, offset, length);
      if (count > 0) {
        sum.update(into, offset, count);
        return count;
      } else if (inflater.finished()) {
        endMember();
      } else if (inflater.needsInput()) {
        filled = in.read(packed);
        if (filled < 0) {
          throw new EOFException();
        }
        inflater.setInput(packed, 0, filled);
      }
    }
    return length == 0 ? 0 : -1;
  }

  private int inflate(byte[] into, int offset, int length) throws ZipException {
    try {
      return inflater.inflate(into, offset, length);
    } catch (DataFormatException e) {
      throw new ZipException("its gzip is damaged: " + e.getMessage());
    }
  }

  private void beginMember() throws IOException {
    if (number(3) != MAGIC_AND_DEFLATE) {
      throw new ZipException(begun ? "its gzip is followed by other bytes" : "it is not gzip");
    }
    long flags = number(1);
    in.skipNBytes(TIME_AND_ORIGIN_BYTES);
    in.skipNBytes((flags & HAS_EXTRA) == 0 ? 0 : number(2));
    for (int texts = Long.bitCount(flags & (HAS_NAME | HAS_COMMENT)); texts > 0; ) {
      texts -= number(1) == 0 ? 1 : 0;
    }
    in.skipNBytes((flags & HAS_HEADER_SUM) == 0 ? 0 : 2);
    inflater.reset();
    sum.reset();
    begun = true;
  }

  private void endMember() throws IOException {
    in.unread(packed, filled - inflater.getRemaining(), inflater.getRemaining());
    if (number(4) != sum.getValue() || (int) number(4) != (int) inflater.getBytesWritten()) {
      throw new ZipException("its gzip is damaged: a checksum does not match");
    }
    int next = in.read();
    ended = next < 0;
    if (!ended) {
      in.unread(next);
      beginMember();
    }
  }

  /** Unsigned and little-endian. */
  private long number(int bytes) throws IOException {
    long value = 0;
    for (int at = 0; at < bytes; at++) {
      long next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      value |= next << (Byte.SIZE * at);
    }
    return value;
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    in.close();
  }
}
