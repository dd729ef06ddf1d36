package org.geoquilt.client.read;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Tells a CSV file that was cut inside its last value from one that merely lacks its last line end,
 * as many programs write it. A cut shortens that value. If rows come in no special order, a whole
 * last value is shorter than each of the n before it at most once in n + 1 files.
 */
final class CsvEnding {
  /** More rows make a wrong verdict rarer, but also hide a cut more often. */
  static final int MOST_ROWS = 1000;

  private static final int LEAST_ROWS = 100;
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

  private CsvEnding() {}

  /** Takes the last value of the last row, and those of the rows before it. */
  static boolean looksCut(String last, List<String> earlier) {
    List<String> near = earlier.subList(Math.max(0, earlier.size() - MOST_ROWS), earlier.size());
    return near.size() >= LEAST_ROWS
        && (hasLess(last, near, String::length) || hasLess(last, near, CsvEnding::decimals));
  }

  private static boolean hasLess(String last, List<String> others, ToIntFunction<String> measure) {
    return others.stream().mapToInt(measure).allMatch(each -> each > measure.applyAsInt(last));
  }

  private static int decimals(String value) {
    String before = DIGITS.trimTrailingFrom(value);
    return before.endsWith(".") || before.endsWith(",") ? value.length() - before.length() : 0;
  }
}
