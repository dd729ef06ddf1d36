package org.geoquilt.node.command;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The environment variable that says how long history is kept. */
public final class HistoryVariable {
  private static final String NAME = "GEOQUILT_HISTORY";
  private static final Pattern DURATION = Pattern.compile("(\\d{1,7})\\s*(|s|m|min|h|d)");

  private HistoryVariable() {}

  /**
   * Returns its value, if it is set. Throws {@link IllegalArgumentException} if it is no duration.
   */
  public static Optional<Duration> read() {
    String text = Ascii.toLowerCase(System.getenv().getOrDefault(NAME, "").strip());
    if (text.isEmpty()) {
      return Optional.empty();
    }
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          NAME + " must be 0 or a duration such as 90s, 30min, 12h or 7d, and not " + text);
    }
    return Optional.of(
        Duration.of(
            Long.parseLong(parts.group(1)),
            switch (parts.group(2)) {
              case "d" -> ChronoUnit.DAYS;
              case "h" -> ChronoUnit.HOURS;
              case "m", "min" -> ChronoUnit.MINUTES;
              default -> ChronoUnit.SECONDS;
            }));
  }
}
