package org.geoquilt.storage.log;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
   * What a file holds. A last record that the file's end cuts short was never synced, and is left
   * out.
   *
   * @param payloads those of the sound records, in the order of their records' positions
   * @param damaged the payloads of the records that fail a checksum, by their records' positions.
   *     Where a header is damaged, the payload is taken to reach to the next sound header
   * @param hasLaterVersion whether a later release wrote any of its records
   */
  record Contents(
      Map<Integer, byte[]> payloads, Map<Integer, byte[]> damaged, boolean hasLaterVersion) {}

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
    Map<Integer, byte[]> payloads = new TreeMap<>();
    Map<Integer, byte[]> damaged = new TreeMap<>();
    boolean later = false;
    for (int start = 0, end; start + HEADER_BYTES <= file.length; start = end) {
      int from = start + HEADER_BYTES;
      int length = in.getInt(start + 2 * Integer.BYTES);
      if (!isHeader(file, start, salt)) {
        end = nextHeader(file, start + 1, salt);
        damaged.put(start, Arrays.copyOfRange(file, Math.min(from, end), end));
      } else if (in.getInt(start + Integer.BYTES) != VERSION) {
        later = true;
        end = nextHeader(file, from, salt);
      } else if (length < 0 || length > file.length - from) {
        end = file.length;
      } else {
        end = from + length;
        byte[] payload = Arrays.copyOfRange(file, from, end);
        if (in.getInt(start + 3 * Integer.BYTES) == checksum(salt, file, from, length)) {
          payloads.put(start, payload);
        } else {
          damaged.put(start, payload);
        }
      }
    }
    // A loss of power can leave zeros where a write had not arrived yet.
    damaged.values().removeIf(bytes -> Arrays.equals(bytes, new byte[bytes.length]));
    return new Contents(payloads, damaged, later);
  }

  private static boolean isHeader(byte[] file, int start, long salt) {
    ByteBuffer in = ByteBuffer.wrap(file);
    return in.getInt(start) == MAGIC
        && in.getInt(start + CHECKED_BYTES) == checksum(salt, file, start, CHECKED_BYTES);
  }

  /** Returns the position of the next sound header, or the file's end. */
  private static int nextHeader(byte[] file, int from, long salt) {
    return IntStream.rangeClosed(from, file.length - HEADER_BYTES)
        .filter(start -> isHeader(file, start, salt))
        .findFirst()
        .orElse(file.length);
  }

  private static int checksum(long salt, byte[] bytes, int from, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(Longs.toByteArray(salt));
    checksum.update(bytes, from, length);
    return (int) checksum.getValue();
  }
}
