package org.geoquilt.expression.function.text.regex;

import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The options of a regular expression.
 *
 * @param newlineStops whether a dot or a negated bracket leaves out the newline
 * @param newlineAnchors whether ^ and $ match at each line
 * @param expanded whether white space and comments are ignored
 */
record RegexOptions(
    boolean ignoreCase,
    boolean newlineStops,
    boolean newlineAnchors,
    boolean expanded,
    boolean literal) {
  static final String LETTERS = "bceimnpqstwx";

  /** Of letters that contradict each other, the last counts. */
  static RegexOptions of(String letters) {
    for (int letter : letters.codePoints().toArray()) {
      if (LETTERS.indexOf(letter) < 0) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid regular expression option: \"" + Character.toString(letter) + "\"");
      }
      if (letter == 'b' || letter == 'e') {
        throw SqlException.unsupported("a basic or extended regular expression");
      }
    }
    return new RegexOptions(
        last(letters, "i") > last(letters, "c"),
        last(letters, "mnp") > last(letters, "sw"),
        last(letters, "mnw") > last(letters, "sp"),
        last(letters, "x") > last(letters, "t"),
        letters.contains("q"));
  }

  private static int last(String letters, String sought) {
    return sought.chars().map(letters::lastIndexOf).max().orElseThrow();
  }
}
