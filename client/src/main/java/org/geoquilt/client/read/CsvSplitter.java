package org.geoquilt.client.read;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.Optional;

/**
 * Cuts CSV text into pieces of whole records, without parsing them, so that any thread can parse a
 * piece. A line end closes a record if an even number of quotes precedes it. That holds only for
 * text in the form of RFC 4180, so the cutting stops at anything else, and at a very long record.
 */
final class CsvSplitter {
  private static final int PIECE_CHARACTERS = 1 << 18;

  private final Reader text;
  private final CsvLayout layout;
  private final CharBuffer uncut = CharBuffer.allocate(PIECE_CHARACTERS);
  private long lines;

  CsvSplitter(Reader text, CsvLayout layout) {
    this.text = text;
    this.layout = layout;
  }

  /** Returns how many lines the pieces so far have. */
  long lines() {
    return lines;
  }

  /** Returns the next piece, or nothing if none with so many records can be cut off. */
  Optional<String> next(int leastRecords) throws IOException {
    while (uncut.hasRemaining() && text.read(uncut) >= 0) {
      // A read may stop short.
    }
    // The quotes of a title mean nothing.
    if (uncut.hasRemaining() || layout.headerLine() > 1) {
      return Optional.empty();
    }
    String window = new String(uncut.array());
    int end = 0;
    int records = 0;
    int linesOfRecords = 0;
    boolean quoted = false;
    int quote = window.indexOf(layout.quote());
    for (int at = window.indexOf('\n'), line = 1;
        at >= 0;
        at = window.indexOf('\n', at + 1), line++) {
      for (; quote >= 0 && quote < at; quote = window.indexOf(layout.quote(), quote + 1)) {
        if (!isBoundary(window, quoted ? quote + 1 : quote - 1)) {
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
    if (records < leastRecords || hasLoneCarriageReturn(window, end)) {
      return Optional.empty();
    }
    lines += linesOfRecords;
    uncut.flip().position(end).compact();
    return Optional.of(window.substring(0, end));
  }

  /** Whether a quote may open a field after this character, or close one before it. */
  private boolean isBoundary(String window, int at) {
    char next = at < 0 ? '\n' : window.charAt(at);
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

  /** Returns all the text after the last piece. */
  Reader rest() throws IOException {
    PushbackReader rest = new PushbackReader(text, uncut.position() + 1);
    rest.unread(uncut.array(), 0, uncut.position());
    return rest;
  }
}
