package org.geoquilt.storage.log;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The bytes of a log file, which are its records one after another.
 *
 * <pre>
 * Record := Magic:i32 Version:i32 Length:i32 PayloadCrc:i32 HeaderCrc:i32 Payload    big-endian
 * </pre>
 *
 * The header's CRC32C covers the file's salt and the four fields before it. The salt is random, so
 * neither a user's bytes in a payload nor the stale blocks of another file can pass for a record.
 * That lets a reader search for the next record after a damaged one.
 */
final class LogFormat {
  /** "GQLG". */
  private static final int MAGIC = 0x47514c47;

  private static final int VERSION = 1;
  private static final int CHECKED_BYTES = 4 * Integer.BYTES;
  static final int HEADER_BYTES = CHECKED_BYTES + Integer.BYTES;

  /**
   * What a file holds.
   *
   * @param unreadableBytes those of no whole record: a torn tail, or damage
   * @param hasLaterVersion whether a later release wrote any of its records
   */
  record Contents(List<byte[]> payloads, long unreadableBytes, boolean hasLaterVersion) {}

  private LogFormat() {}

  static ByteBuffer encode(List<byte[]> payloads, long salt) {
    byte[] bytes = new byte[payloads.stream().mapToInt(each -> HEADER_BYTES + each.length).sum()];
    ByteBuffer out = ByteBuffer.wrap(bytes);
    for (byte[] payload : payloads) {
      int start = out.position();
      out.putInt(MAGIC)
          .putInt(VERSION)
          .putInt(payload.length)
          .putInt(checksum(salt, payload, 0, payload.length));
      out.putInt(checksum(salt, bytes, start, CHECKED_BYTES)).put(payload);
    }
    return out.flip();
  }

  static Contents decode(byte[] file, long salt) {
    ByteBuffer in = ByteBuffer.wrap(file);
    List<byte[]> payloads = new ArrayList<>();
    long unreadable = file.length;
    boolean later = false;
    int start = 0;
    while (start + HEADER_BYTES <= file.length) {
      int next = start + 1;
      if (in.getInt(start) == MAGIC
          && in.getInt(start + CHECKED_BYTES) == checksum(salt, file, start, CHECKED_BYTES)) {
        int version = in.getInt(start + Integer.BYTES);
        int length = in.getInt(start + 2 * Integer.BYTES);
        int from = start + HEADER_BYTES;
        later |= version != VERSION;
        if (version == VERSION
            && length >= 0
            && length <= file.length - from
            && in.getInt(start + 3 * Integer.BYTES) == checksum(salt, file, from, length)) {
          next = from + length;
          payloads.add(Arrays.copyOfRange(file, from, next));
          unreadable -= next - start;
        }
      }
      start = next;
    }
    return new Contents(payloads, unreadable, later);
  }

  private static int checksum(long salt, byte[] bytes, int from, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(Longs.toByteArray(salt));
    checksum.update(bytes, from, length);
    return (int) checksum.getValue();
  }
}
