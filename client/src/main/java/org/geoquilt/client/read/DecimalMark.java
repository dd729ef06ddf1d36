package org.geoquilt.client.read;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/**
 * What stands before a number's fraction. The other mark, a space or an apostrophe groups digits.
 */
public enum DecimalMark {
  POINT('.', ','),
  COMMA(',', '.');

  /** Typeset text, and spreadsheets in some languages, have it in place of a hyphen. */
  static final char MINUS_SIGN = '\u2212';

  private static final String SPACES = " \u00a0\u202f'\u2019";

  private final char mark;
  private final CharMatcher grouping;
  private final Pattern number;

  DecimalMark(char mark, char other) {
    this.mark = mark;
    grouping = CharMatcher.anyOf(other + SPACES);
    number =
        Pattern.compile(
            "[-+]?(\\d+|[1-9]\\d{0,2}([%s%s])\\d{3}(\\2\\d{3})*+)([%s]\\d+)?([eE][-+]?\\d+)?"
                .formatted(other, SPACES, mark));
  }

  /** The number as SQL writes it, or null if the text is no number with this mark. */
  String read(String typed) {
    String text = typed.replace(MINUS_SIGN, '-');
    return number.matcher(text).matches() ? grouping.removeFrom(text).replace(mark, '.') : null;
  }
}
