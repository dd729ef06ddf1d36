package org.geoquilt.data;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** The text form of arrays of one dimension. */
final class ArrayText {
  /** Other kinds of space are part of an element, and are printed without quotes. */
  private static final CharMatcher SPACE = CharMatcher.forPredicate(Ascii::isSpace);

  private ArrayText() {}

  static List<Object> parse(Type element, String literal) {
    String text = literal.strip();
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw malformed(literal);
    }
    List<Object> values = new ArrayList<>();
    String inside = text.substring(1, text.length() - 1);
    if (SPACE.matchesAllOf(inside)) {
      return values;
    }
    for (String item : split(inside, delimiter(element), literal)) {
      values.add(item.equalsIgnoreCase("null") ? null : TextForm.parse(element, unquote(item)));
    }
    return values;
  }

  private static List<String> split(String text, char delimiter, String literal) {
    List<String> items = new ArrayList<>();
    boolean quoted = false;
    int start = 0;
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next == '\\') {
        at++;
      } else if (next == '"') {
        quoted = !quoted;
      } else if (!quoted && next == '{') {
        throw SqlException.unsupported("an array of several dimensions");
      } else if (!quoted && next == delimiter) {
        items.add(SPACE.trimFrom(text.substring(start, at)));
        start = at + 1;
      }
    }
    items.add(SPACE.trimFrom(text.substring(start)));
    if (quoted || items.contains("")) {
      throw malformed(literal);
    }
    return items;
  }

  private static String unquote(String item) {
    return item.replaceAll("(?s)\\\\(.)|\"", "$1");
  }

  static String print(Type element, List<?> values) {
    char delimiter = delimiter(element);
    StringJoiner out = new StringJoiner(String.valueOf(delimiter), "{", "}");
    for (Object value : values) {
      out.add(value == null ? "NULL" : quote(TextForm.print(element, value), delimiter));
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

  private static SqlException malformed(String literal) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + literal + "\"");
  }
}
