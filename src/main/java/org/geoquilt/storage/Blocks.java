package org.geoquilt.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/**
 * The bytes of a segment file, with the checks that make them safe to read.
 *
 * <pre>
 * File    := Body Footer Trailer                      little-endian throughout
 * Body    := Magic:i32 Version:i32 byte*              cut into blocks of 64 KiB
 * Footer  := BlockCrc:i32* Descriptor                 a CRC32C for each block; {@link Descriptor}
 * Trailer := BodyBytes:i64 FooterCrc:i32 Magic:i32    the CRC32C covers Footer and BodyBytes
 * </pre>
 *
 * <p>A block is checked before it is first read, and then carries a mark until {@link #forget}.
 * Threads race on the marks, which at worst checks a block twice.
 */
final class Blocks {
  static final ValueLayout.OfChar CHAR = JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT = JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfFloat FLOAT = JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfDouble DOUBLE =
      JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** "GQSG". */
  static final int MAGIC = 0x47535147;

  static final int VERSION = 1;
  static final int BLOCK_BYTES = 1 << 16;
  static final int TRAILER_BYTES = 16;
  private static final int BLOCK_SHIFT = Integer.numberOfTrailingZeros(BLOCK_BYTES);
  private static final int COPY_BYTES = 1 << 12;

  private final MemorySegment bytes;
  private final String name;
  private final long bodyBytes;
  private final int[] checksums;
  private final boolean[] verified;
  private volatile boolean corrupt;

  /** Checks the trailer, the footer and the first block. */
  Blocks(MemorySegment bytes, String name) {
    this.bytes = bytes;
    this.name = name;
    requireKnownVersion();
    bodyBytes = verifyFooter();
    checksums = new int[Math.toIntExact(Math.ceilDiv(bodyBytes, BLOCK_BYTES))];
    MemorySegment.copy(bytes, INT, bodyBytes, checksums, 0, checksums.length);
    verified = new boolean[checksums.length];
    verify(0);
  }

  /** Before any checksum: another version may keep those elsewhere, and would seem damaged. */
  private void requireKnownVersion() {
    if (bytes.byteSize() >= Long.BYTES && bytes.get(INT, 0) == MAGIC) {
      int version = bytes.get(INT, Integer.BYTES);
      if (version != VERSION) {
        throw unknown("format version " + version + ", not " + VERSION);
      }
    }
  }

  /** The error for a file that another release may have written, and that is not to be deleted. */
  SqlException unknown(String what) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "this release of Geoquilt cannot read segment " + name + ": it has " + what);
  }

  /** Whether [from, from + length) lies in the body, before its last word of padding. */
  boolean holds(long from, long length) {
    return from >= 0 && length >= 0 && from <= bodyBytes && length <= bodyBytes - Long.BYTES - from;
  }

  /** Checks the trailer and the footer, and returns the length of the body. */
  long verifyFooter() {
    long trailer = bytes.byteSize() - TRAILER_BYTES;
    if (trailer < 0 || bytes.get(INT, trailer + Long.BYTES + Integer.BYTES) != MAGIC) {
      throw corruption("it is cut short");
    }
    long length = bytes.get(LONG, trailer);
    if (length <= 0
        || length > trailer
        || Integer.BYTES * Math.ceilDiv(length, BLOCK_BYTES) > trailer - length
        || checksum(length, trailer + Long.BYTES) != bytes.get(INT, trailer + Long.BYTES)) {
      throw corruption("its footer fails its checksum");
    }
    return length;
  }

  /** All the bytes. Read only what has just been verified. */
  MemorySegment bytes() {
    return bytes;
  }

  byte[] descriptor() {
    long start = bodyBytes + (long) Integer.BYTES * checksums.length;
    return bytes.asSlice(start, bytes.byteSize() - TRAILER_BYTES - start).toArray(JAVA_BYTE);
  }

  /** Verifies the block with this byte. */
  void verify(long position) {
    int block = (int) (position >>> BLOCK_SHIFT);
    if (!verified[block]) {
      check(block);
    }
  }

  /** Verifies every block that has a byte in [from, to). */
  void verify(long from, long to) {
    for (long at = from & -BLOCK_BYTES; at < to; at += BLOCK_BYTES) {
      verify(at);
    }
  }

  /** Takes the marks off, so that each block is checked again before it is next read. */
  void forget() {
    Arrays.fill(verified, false);
  }

  /** Checks the blocks that have been read since they last lost their marks. */
  void checkAndForgetMarked() {
    for (int block = 0; block < verified.length; block++) {
      if (verified[block]) {
        check(block);
        verified[block] = false;
      }
    }
  }

  /** Whether any check has failed. */
  boolean isCorrupt() {
    return corrupt;
  }

  /** Checks a block, marked or not. */
  void check(int block) {
    long start = (long) block << BLOCK_SHIFT;
    if (checksum(start, Math.min(start + BLOCK_BYTES, bodyBytes)) != checksums[block]) {
      verified[block] = false;
      throw corruption("block " + block + " fails its checksum");
    }
    verified[block] = true;
  }

  int count() {
    return checksums.length;
  }

  /**
   * Goes through the heap: the JVM survives a copy from a mapping whose file has been cut short,
   * but not a checksum of it.
   */
  private int checksum(long from, long to) {
    CRC32C checksum = new CRC32C();
    byte[] copy = new byte[COPY_BYTES];
    try {
      for (long at = from; at < to; at += COPY_BYTES) {
        int length = (int) Math.min(COPY_BYTES, to - at);
        MemorySegment.copy(bytes, JAVA_BYTE, at, copy, 0, length);
        checksum.update(copy, 0, length);
      }
    } catch (InternalError unreadable) {
      throw corruption("it cannot be read");
    }
    return (int) checksum.getValue();
  }

  /** Condemns the file, and returns the error to throw. */
  SqlException corruption(String why) {
    corrupt = true;
    return new SqlException(SqlState.DATA_CORRUPTED, "segment " + name + " is corrupt: " + why);
  }
}
