package org.geoquilt.client.read;

import com.google.common.base.CharMatcher;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a CSV file is written, as its start tells.
 *
 * @param declared whether a line such as Excel's {@code sep=;} stands before the header
 */
record CsvDialect(char separator, char quote, boolean declared) {
  /** GBIF and eBird never quote a field, and their quotation marks need not pair up. */
  private static final List<String> UNQUOTED_HEADERS =
      List.of("gbifID\t", "GLOBAL UNIQUE IDENTIFIER\t");

  /** The second half of a surrogate pair, with which no field can start. */
  private static final char NO_QUOTE = Character.MAX_LOW_SURROGATE;

  /** Of two that a header has equally often, the earlier counts. */
  private static final List<Character> SEPARATORS = List.of('\t', ',', ';');

  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");
  private static final Pattern DECLARATION = Pattern.compile("sep=([,\t;])[\r\n]");

  /** The text need not go beyond the header. */
  static CsvDialect of(String start) {
    String text = LINE_END.trimLeadingFrom(start);
    Matcher declaration = DECLARATION.matcher(text);
    if (declaration.lookingAt()) {
      return new CsvDialect(declaration.group(1).charAt(0), '"', true);
    }
    String header = headerWithoutQuotedNames(text);
    // Beside another separator, a comma before a space is punctuation, as in "Area, ha;Height, m".
    String marks = header.replace(", ", "");
    char separator =
        Collections.max(
            SEPARATORS, Comparator.comparingInt(each -> CharMatcher.is(each).countIn(marks)));
    return new CsvDialect(
        marks.indexOf(separator) < 0 ? ',' : separator,
        UNQUOTED_HEADERS.stream().anyMatch(header::contains) ? NO_QUOTE : '"',
        false);
  }

  private static String headerWithoutQuotedNames(String text) {
    StringBuilder header = new StringBuilder();
    boolean quoted = false;
    boolean mayOpen = true;
    for (int at = 0; at < text.length() && (quoted || !LINE_END.matches(text.charAt(at))); at++) {
      char next = text.charAt(at);
      if (next == '"' && mayOpen) {
        quoted = !quoted;
      } else if (!quoted) {
        header.append(next);
        mayOpen = SEPARATORS.contains(next);
      }
    }
    return header.toString();
  }
}
