package org.geoquilt.data.format.copy;

import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The fields of one line, one after another. Quotes and escapes are removed in place, which is
 * possible because a field never grows by it.
 */
final class CopyFields {
  private final CopyFormat format;
  private final byte[] nullBytes;
  private final byte delimiter;
  private final byte special;

  private byte[] bytes;
  private int position;
  private int lineEnd;
  private int start;
  private int end;
  private boolean nullMarker;
  private boolean quoted;

  CopyFields(CopyFormat format) {
    this.format = format;
    this.nullBytes = format.nullBytes();
    this.delimiter = format.delimiter();
    this.special = format.csv() ? format.quote() : (byte) '\\';
  }

  void reset(byte[] line, int from, int to) {
    bytes = line;
    position = from;
    lineEnd = to;
  }

  boolean hasNext() {
    return position <= lineEnd;
  }

  void advance() {
    start = position;
    int at = ByteSearch.indexOfAny(bytes, start, lineEnd, delimiter, special, special);
    position = at;
    end = at;
    quoted = false;
    if (at == lineEnd || bytes[at] == delimiter) {
      nullMarker = spellsNull(end);
    } else if (format.csv()) {
      removeQuotes();
      nullMarker = spellsNull(end);
    } else {
      nullMarker = spellsNull(endOfEscaped());
      removeEscapes();
    }
    position++;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  /** Whether the field spells the format's NULL; it may still have been {@link #quoted}. */
  boolean isNullMarker() {
    return nullMarker;
  }

  boolean quoted() {
    return quoted;
  }

  private boolean spellsNull(int until) {
    return until - start == nullBytes.length
        && Arrays.equals(bytes, start, until, nullBytes, 0, nullBytes.length);
  }

  private void removeQuotes() {
    quoted = true;
    boolean inside = false;
    while (position < lineEnd && (inside || bytes[position] != delimiter)) {
      byte next = bytes[position++];
      if (inside && next == format.escape() && format.isEscapable(peek())) {
        bytes[end++] = bytes[position++];
      } else if (next == format.quote()) {
        inside = !inside;
      } else {
        bytes[end++] = next;
      }
    }
  }

  private int endOfEscaped() {
    int at = position;
    while (at < lineEnd && bytes[at] != delimiter) {
      if (bytes[at] == '\\' && at + 1 == lineEnd) {
        break; // A backslash that ends the input is no part of the field.
      }
      at += bytes[at] == '\\' ? 2 : 1;
    }
    return at;
  }

  private void removeEscapes() {
    while (position < lineEnd && bytes[position] != delimiter) {
      byte next = bytes[position++];
      if (next != '\\') {
        bytes[end++] = next;
      } else if (position < lineEnd) {
        bytes[end++] = (byte) escaped();
      }
    }
  }

  private int escaped() {
    if (Character.digit(peek(), 8) >= 0) {
      return digits(8, 3);
    }
    byte letter = bytes[position++];
    return switch (letter) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case 'x' -> Character.digit(peek(), 16) >= 0 ? digits(16, 2) : 'x';
      case '.' -> throw new SqlException(SqlState.BAD_COPY_FORMAT, "end-of-copy marker corrupt");
      default -> letter;
    };
  }

  private int digits(int radix, int most) {
    int value = 0;
    for (int count = 0; count < most && Character.digit(peek(), radix) >= 0; count++) {
      value = value * radix + Character.digit(bytes[position++], radix);
    }
    return value;
  }

  private int peek() {
    return position < lineEnd ? bytes[position] & 0xff : -1;
  }
}
