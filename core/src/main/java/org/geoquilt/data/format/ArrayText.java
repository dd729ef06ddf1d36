package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The text form of arrays of one dimension. */
final class ArrayText {
  private final String literal;
  private final char delimiter;
  private int at;

  private ArrayText(String literal, char delimiter) {
    this.literal = literal;
    this.delimiter = delimiter;
  }

  static List<Object> parse(Type element, String literal, ValueReader elements) {
    List<Object> values = new ArrayList<>();
    for (String item : new ArrayText(literal, delimiter(element)).items()) {
      byte[] text = item == null ? null : item.getBytes(UTF_8);
      values.add(text == null ? null : elements.read(element, text, 0, text.length));
    }
    return values;
  }

  private List<String> items() {
    if (accept('[')) {
      throw SqlException.unsupported("an array with bounds");
    }
    require(accept('{'));
    List<String> items = new ArrayList<>();
    if (!accept('}')) {
      do {
        if (accept('{')) {
          throw SqlException.unsupported("an array of several dimensions");
        }
        items.add(accept('"') ? quoted() : bare());
      } while (accept(delimiter));
      require(accept('}'));
    }
    skipSpace();
    require(at == literal.length());
    return items;
  }

  private String quoted() {
    StringBuilder item = new StringBuilder();
    for (char next = next(); next != '"'; next = next()) {
      item.append(next == '\\' ? next() : next);
    }
    return item.toString();
  }

  /** Without the spaces at its end, unless they are escaped. */
  private String bare() {
    StringBuilder item = new StringBuilder();
    int start = at;
    int kept = 0;
    for (char next = next(); next != delimiter && next != '}'; next = next()) {
      require(next != '"' && next != '{');
      item.append(next == '\\' ? next() : next);
      kept = Ascii.isSpace(next) ? kept : item.length();
    }
    at--;
    require(kept > 0);
    boolean isNull = kept == "NULL".length() && literal.regionMatches(true, start, "NULL", 0, kept);
    return isNull ? null : item.substring(0, kept);
  }

  private char next() {
    require(at < literal.length());
    return literal.charAt(at++);
  }

  private boolean accept(char expected) {
    skipSpace();
    boolean found = at < literal.length() && literal.charAt(at) == expected;
    at += found ? 1 : 0;
    return found;
  }

  /** Other kinds of space than ASCII's are part of an element, and are printed without quotes. */
  private void skipSpace() {
    while (at < literal.length() && Ascii.isSpace(literal.charAt(at))) {
      at++;
    }
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + literal + "\"");
    }
  }

  static String print(Type element, List<?> values) {
    char delimiter = delimiter(element);
    StringJoiner out = new StringJoiner(String.valueOf(delimiter), "{", "}");
    for (Object value : values) {
      out.add(value == null ? "NULL" : quote(TextFormat.print(element, value), delimiter));
    }
    return out.toString();
  }

  private static String quote(String item, char delimiter) {
    boolean plain =
        !item.isEmpty()
            && !item.equalsIgnoreCase("null")
            && item.chars()
                .noneMatch(c -> c == delimiter || Ascii.isSpace(c) || "{}\"\\".indexOf(c) >= 0);
    return plain ? item : '"' + item.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private static char delimiter(Type element) {
    return element.isSpatial() ? ':' : ',';
  }
}
