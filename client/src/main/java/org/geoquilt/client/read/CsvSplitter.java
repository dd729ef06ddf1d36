package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.Optional;

/**
 * Cuts CSV in UTF-8 into pieces of whole records, without parsing them, so that any thread can
 * parse a piece. A line end closes a record if an even number of quotes precedes it. That holds
 * only for text in the form of RFC 4180, so the cutting stops at anything else, and at a very long
 * record.
 */
final class CsvSplitter {
  private static final int PIECE_BYTES = 1 << 18;
  private static final long MOST_BYTES = Math.min(1 << 26, Runtime.getRuntime().maxMemory() / 64);

  /** Records that each end with a line end. */
  @SuppressWarnings("ArrayRecordComponent")
  record Piece(byte[] text, int records, long linesBefore) {}

  private final InputStream input;
  private final CsvLayout layout;
  private byte[] uncut = new byte[PIECE_BYTES];
  private int filled;
  private long lines;

  CsvSplitter(InputStream input, CsvLayout layout) {
    this.input = input;
    this.layout = layout;
  }

  /** Returns how many lines the pieces so far have. */
  long lines() {
    return lines;
  }

  /** Returns the next piece, or nothing if none with such a number of records can be cut off. */
  Optional<Piece> next(int leastRecords, int mostRecords) throws IOException {
    // The quotes of a title mean nothing.
    if (layout.headerLine() > 1 || !layout.isAscii()) {
      return Optional.empty();
    }
    while (true) {
      filled += input.readNBytes(uncut, filled, uncut.length - filled);
      // A string is searched with vector instructions, and these have a character for each byte.
      String window = new String(uncut, 0, filled, ISO_8859_1);
      int end = 0;
      int records = 0;
      int linesOfRecords = 0;
      boolean quoted = false;
      int quote = window.indexOf(layout.quote());
      for (int at = window.indexOf('\n'), line = 1;
          at >= 0 && records < mostRecords && (records < leastRecords || end < PIECE_BYTES);
          at = window.indexOf('\n', at + 1), line++) {
        for (; quote >= 0 && quote < at; quote = window.indexOf(layout.quote(), quote + 1)) {
          if (!isBoundary(quoted ? quote + 1 : quote - 1)) {
            return Optional.empty();
          }
          quoted = !quoted;
        }
        if (!quoted) {
          end = at + 1;
          records++;
          linesOfRecords = line;
        }
      }
      if (records >= leastRecords) {
        return hasLoneCarriageReturn(window, end)
            ? Optional.empty()
            : Optional.of(cut(end, records, linesOfRecords));
      } else if (filled < uncut.length || 2L * uncut.length > MOST_BYTES) {
        return Optional.empty();
      }
      uncut = Arrays.copyOf(uncut, 2 * uncut.length);
    }
  }

  private Piece cut(int end, int records, int linesOfRecords) {
    Piece piece = new Piece(Arrays.copyOf(uncut, end), records, lines);
    lines += linesOfRecords;
    filled -= end;
    byte[] next = uncut.length > PIECE_BYTES ? new byte[Math.max(PIECE_BYTES, filled)] : uncut;
    System.arraycopy(uncut, end, next, 0, filled);
    uncut = next;
    return piece;
  }

  /** Whether a quote may open a field after this byte, or close one before it. */
  private boolean isBoundary(int at) {
    int next = at < 0 ? '\n' : uncut[at];
    return next == layout.separator() || next == layout.quote() || next == '\n' || next == '\r';
  }

  private static boolean hasLoneCarriageReturn(String window, int end) {
    for (int at = window.indexOf('\r'); at >= 0 && at < end; at = window.indexOf('\r', at + 1)) {
      if (window.charAt(at + 1) != '\n') {
        return true;
      }
    }
    return false;
  }

  /** Returns all the bytes after the last piece. */
  InputStream rest() {
    return new SequenceInputStream(new ByteArrayInputStream(uncut, 0, filled), input);
  }
}
