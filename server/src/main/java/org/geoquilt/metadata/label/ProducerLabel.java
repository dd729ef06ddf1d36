package org.geoquilt.metadata.label;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A load label of the form {@code producer:NAME:NUMBER}. A producer's loads commit in the order 1,
 * 2, 3 and so on, so the catalog keeps only its last number, and not a label for each load.
 */
public record ProducerLabel(String producer, long number) {
  private static final Pattern FORM = Pattern.compile("(?s)producer:(.+):(\\d{1,18})");

  /** Returns nothing for an ordinary label, or for null. */
  public static Optional<ProducerLabel> parse(String label) {
    return Optional.ofNullable(label)
        .map(FORM::matcher)
        .filter(Matcher::matches)
        .map(parts -> new ProducerLabel(parts.group(1), Long.parseLong(parts.group(2))));
  }

  /** Fails with 55000 unless this is the number after the last, which is 0 for a new producer. */
  void checkFollows(long last) {
    if (number != last + 1) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "the next load of the producer \"%s\" must have the number %d, not %d"
              .formatted(producer, last + 1, number),
          "Nothing was changed. Send each load only after the one before it has committed, and give each concurrent writer a producer name of its own.",
          null);
    }
  }
}
