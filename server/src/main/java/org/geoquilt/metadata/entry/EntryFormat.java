package org.geoquilt.metadata.entry;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.legacy.LegacyEntries;

/**
 * The bytes of an entry in the metadata store: a message of {@code catalog.proto}, framed.
 *
 * <pre>
 * Entry := Magic:i32 Version:i32 Message Crc:i32      big-endian; the CRC32C covers all before it
 * </pre>
 *
 * Entries that release 0.1 wrote have no frame, and are read through {@link LegacyEntries}.
 */
public final class EntryFormat {
  /** "GQCT". No entry of release 0.1 starts with it, so that release refuses ours. */
  private static final int MAGIC = 0x47514354;

  private static final int VERSION = 5;

  /** The first with this frame. Its messages are read as they are, but lack the later fields. */
  private static final int FIRST_FRAMED_VERSION = 2;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private EntryFormat() {}

  public static byte[] encode(MessageLite message) {
    byte[] body = message.toByteArray();
    byte[] entry = new byte[HEADER_BYTES + body.length + Integer.BYTES];
    ByteBuffer.wrap(entry).putInt(MAGIC).putInt(VERSION).put(body).putInt(checksum(entry));
    return entry;
  }

  /** The message, or XX001 if the entry is damaged or of a later format. */
  public static <T> T decode(String path, byte[] stored, Parser<T> parser) {
    byte[] entry = upgraded(path, stored);
    ByteBuffer bytes = ByteBuffer.wrap(entry);
    int bodyBytes = entry.length - HEADER_BYTES - Integer.BYTES;
    if (bodyBytes < 0 || bytes.getInt() != MAGIC) {
      throw unreadable(path, "it is in no known format", null);
    } else if (versionOf(entry) < FIRST_FRAMED_VERSION || versionOf(entry) > VERSION) {
      throw unreadable(path, "it has format version " + bytes.getInt() + ", not " + VERSION, null);
    } else if (bytes.getInt(HEADER_BYTES + bodyBytes) != checksum(entry)) {
      throw unreadable(path, "it fails its checksum", null);
    }
    try {
      return parser.parseFrom(entry, HEADER_BYTES, bodyBytes);
    } catch (InvalidProtocolBufferException e) {
      throw unreadable(path, e.getMessage(), e);
    }
  }

  /** An entry of release 0.1 in the present format; any other as it is. */
  static byte[] upgraded(String path, byte[] stored) {
    try {
      return isLegacy(stored) ? encode(LegacyEntries.read(stored)) : stored;
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
      throw unreadable(path, "it is from release 0.1, and damaged", e);
    }
  }

  /** Whether an earlier release wrote the entry, and so can read it. */
  public static boolean isEarlier(byte[] stored) {
    return isLegacy(stored)
        || (stored.length >= HEADER_BYTES
            && versionOf(stored) >= FIRST_FRAMED_VERSION
            && versionOf(stored) < VERSION);
  }

  /** Returns the stored message in the present format, which earlier releases refuse. */
  static byte[] inPresentFormat(String path, byte[] stored) {
    return isLegacy(stored) ? upgraded(path, stored) : encode(decode(path, stored, Empty.parser()));
  }

  private static int versionOf(byte[] entry) {
    return ByteBuffer.wrap(entry).getInt(Integer.BYTES);
  }

  static boolean isLegacy(byte[] stored) {
    return LegacyEntries.recognises(stored);
  }

  /** For a constant or a kind of rule that a later release has added. */
  public static SqlException unknown(String what) {
    return unreadable(what, "it is of an unknown kind", null);
  }

  private static SqlException unreadable(String what, String why, Throwable cause) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "this release of Geoquilt cannot read " + what + " in the catalog: " + why,
        "Run the release that last wrote the catalog, or a later one, on every node.",
        cause);
  }

  private static int checksum(byte[] entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry, 0, entry.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
