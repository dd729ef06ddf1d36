package org.geoquilt.data.format.copy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;

/**
 * Cuts COPY's input into rows. A line end inside quotes (CSV) or after a backslash (text) is data.
 * The first line decides whether lines end in LF, CR or CRLF, and any other line end is an error,
 * since it usually means that a value was not escaped.
 */
final class LineReader {
  private static final int READ_BYTES = 1 << 16;

  private enum LineEnd {
    LF,
    CR,
    CRLF
  }

  private final InputStream input;
  private final CopyFormat format;
  private final int maxLineBytes;

  /** The byte that begins a stretch in which line ends are data. */
  private final byte shield;

  private byte[] bytes = new byte[READ_BYTES];
  private int filled;
  private int start;
  private int length;
  private int consumed;
  private long number;
  private LineEnd lineEnd;

  LineReader(InputStream input, CopyFormat format, int maxLineBytes) {
    this.input = input;
    this.format = format;
    this.maxLineBytes = maxLineBytes;
    this.shield = format.csv() ? format.quote() : (byte) '\\';
  }

  /** The buffer in which the current line lies. The caller may overwrite that line. */
  byte[] bytes() {
    return bytes;
  }

  int start() {
    return start;
  }

  int length() {
    return length;
  }

  /** Counted from 1, as an editor would show the line on which the current row ends. */
  long number() {
    return number;
  }

  /** Moves to the next line. False means that the whole input has been read. */
  boolean advance() throws IOException {
    start += consumed;
    consumed = 0;
    if (peek(0) < 0) {
      return false;
    }
    number++;
    length = findLineEnd();
    consumed = length + lineEndBytes(length);
    // In CSV, the same two bytes without a line end are a value.
    if (length == 2
        && bytes[start] == '\\'
        && bytes[start + 1] == '.'
        && (consumed > length || !format.csv())) {
      // The client may still report a failure after the marker.
      input.transferTo(OutputStream.nullOutputStream());
      start = filled;
      consumed = 0;
      return false;
    }
    return true;
  }

  /**
   * Moves the lines after the current one into the batch, with one copy. It stops before a line
   * that needs more than a search for its end, or whose end has yet to be read.
   */
  void movePlainLinesTo(LineBatch batch) {
    int separator = lineEnd == LineEnd.CRLF ? 2 : 1;
    byte first = (byte) (lineEnd == LineEnd.LF ? '\n' : '\r');
    byte last = (byte) (lineEnd == LineEnd.CR ? '\r' : '\n');
    int from = start + consumed;
    int limit = (int) Math.min(filled, (long) from + LineBatch.FULL_BYTES);
    int at = from;
    while (!batch.isFull()) {
      int end = ByteSearch.indexOfAny(bytes, at, limit, shield, (byte) '\r', (byte) '\n');
      // A backslash may begin the marker for the end of the data.
      if (limit - end < separator
          || bytes[end] != first
          || bytes[end + separator - 1] != last
          || bytes[at] == '\\') {
        break;
      }
      batch.announce(end - at, separator, ++number);
      at = end + separator;
    }
    batch.fill(bytes, from, at);
    consumed += at - from;
  }

  private int findLineEnd() throws IOException {
    int offset = 0;
    while (true) {
      offset = skipPlainBytes(start + offset) - start;
      int next = peek(offset);
      if (next < 0 || next == '\n' || next == '\r') {
        return offset;
      }
      if (next == shield) {
        offset = format.csv() ? skipQuoted(offset + 1) : skipEscaped(offset + 1);
      }
    }
  }

  private int skipPlainBytes(int from) {
    return ByteSearch.indexOfAny(bytes, from, filled, shield, (byte) '\r', (byte) '\n');
  }

  private int skipEscaped(int offset) throws IOException {
    return peek(offset) < 0 ? offset : offset + 1;
  }

  private int skipQuoted(int from) throws IOException {
    int offset = skipPlainQuoted(from);
    for (int next = peek(offset); next >= 0; next = peek(offset)) {
      offset++;
      if (next == format.escape() && format.isEscapable(peek(offset))) {
        offset++;
      } else if (next == format.quote()) {
        return offset;
      } else if (next == '\n') {
        number++;
      }
      offset = skipPlainQuoted(offset);
    }
    throw new SqlException(SqlState.BAD_COPY_FORMAT, "unterminated CSV quoted field");
  }

  private int skipPlainQuoted(int offset) {
    return ByteSearch.indexOfAny(
            bytes, start + offset, filled, shield, format.escape(), (byte) '\n')
        - start;
  }

  private int lineEndBytes(int offset) throws IOException {
    int first = peek(offset);
    if (first < 0) {
      return 0;
    }
    LineEnd found = LineEnd.LF;
    if (first == '\r') {
      found = lineEnd != LineEnd.CR && peek(offset + 1) == '\n' ? LineEnd.CRLF : LineEnd.CR;
    }
    if (lineEnd != null && found != lineEnd) {
      throw strayLineEnd(first == '\n' ? "newline" : "carriage return", first == '\n' ? 'n' : 'r');
    }
    lineEnd = found;
    return found == LineEnd.CRLF ? 2 : 1;
  }

  private SqlException strayLineEnd(String name, char letter) {
    return new SqlException(
        SqlState.BAD_COPY_FORMAT,
        (format.csv() ? "unquoted " : "literal ") + name + " found in data",
        "Use %s to represent %s."
            .formatted(format.csv() ? "quoted CSV field" : "\"\\" + letter + "\"", name),
        null);
  }

  /** The byte at this offset in the current line, or -1 past the end of the input. */
  private int peek(int offset) throws IOException {
    while (start + offset >= filled) {
      makeRoom();
      int read = input.read(bytes, filled, bytes.length - filled);
      if (read < 0) {
        return -1;
      }
      filled += read;
    }
    return bytes[start + offset] & 0xff;
  }

  private void makeRoom() {
    if (filled < bytes.length) {
      return;
    }
    if (start > 0) {
      System.arraycopy(bytes, start, bytes, 0, filled - start);
      filled -= start;
      start = 0;
    } else if (bytes.length < maxLineBytes) {
      int capacity = (int) Math.min(2L * bytes.length, maxLineBytes);
      HeapGuard.require(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    } else {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row is longer than " + maxLineBytes + " bytes",
          "Look for a quote that is never closed, or give the gateway more memory.",
          null);
    }
  }
}
