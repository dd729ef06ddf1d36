package org.geoquilt.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.ArrayDeque;
import java.util.Deque;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/** RE2/J writes out every counted repetition, so a few nested ones would fill any heap. */
final class PatternSize {
  private static final long MOST_STEPS = 100_000;

  /** An escape, a class, a repetition with its last count in group 1, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile("(?s)\\\\.|\\[[^\\]]+\\]|\\{(?:\\d+,)?(\\d{1,9}),?\\}|.");

  private PatternSize() {}

  /** Fails, as PostgreSQL does, if the pattern is too large once it is written out. */
  static void requireModest(String pattern) {
    Deque<Long> groupStarts = new ArrayDeque<>();
    long steps = 0;
    long lastAtom = 0;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      if (token.group(1) != null) {
        long repeated = lastAtom * Math.max(1, Long.parseLong(token.group(1)));
        steps += repeated - lastAtom;
        lastAtom = repeated;
      } else if (token.group().equals("(")) {
        groupStarts.push(steps);
      } else if (token.group().equals(")") && !groupStarts.isEmpty()) {
        lastAtom = ++steps - groupStarts.pop();
      } else {
        lastAtom = 1;
        steps++;
      }
      if (steps > MOST_STEPS) {
        throw new SqlException(
            SqlState.INVALID_REGULAR_EXPRESSION,
            "invalid regular expression: regular expression is too complex");
      }
    }
  }
}
