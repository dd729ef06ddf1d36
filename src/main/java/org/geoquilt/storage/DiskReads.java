package org.geoquilt.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;

/**
 * Linux's count of the bytes that this process has had read from any disk. While it stands still,
 * no page of a mapped file has come from a disk at our request. Elsewhere it never moves.
 */
final class DiskReads {
  private static final String FIELD = "\nread_bytes: ";
  private static final RandomAccessFile COUNTS = open();
  private static final byte[] TEXT = new byte[256];

  private DiskReads() {}

  private static RandomAccessFile open() {
    try {
      return new RandomAccessFile("/proc/self/io", "r");
    } catch (IOException notCounted) {
      return null;
    }
  }

  static synchronized long bytes() {
    if (COUNTS == null) {
      return 0;
    }
    try {
      COUNTS.seek(0);
      String text = new String(TEXT, 0, Math.max(0, COUNTS.read(TEXT)), US_ASCII);
      int start = text.indexOf(FIELD) + FIELD.length();
      return start < FIELD.length()
          ? 0
          : Long.parseLong(text, start, text.indexOf('\n', start), 10);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
