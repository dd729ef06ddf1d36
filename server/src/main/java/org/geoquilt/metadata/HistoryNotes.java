package org.geoquilt.metadata;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** The cluster's setting for history, and the record of when history last fell short of it. */
public record HistoryNotes(Catalog catalog) {
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  private static final String RETENTION = "history-retention-seconds";
  private static final String SHORTENED = "history-shortened-at";

  /** Returns how long replaced versions are to stay readable. */
  public Duration retention() {
    // Release 0.3 kept no note, so the retention that it last applied stays.
    return catalog
        .note(RETENTION)
        .map(Duration::ofSeconds)
        .or(() -> Optional.of(catalog.latest().history().retention()).filter(Duration::isPositive))
        .orElse(DEFAULT_RETENTION);
  }

  public void setRetention(Duration retention) {
    catalog.putNote(RETENTION, retention.toSeconds());
  }

  /** Records that some history was given up before its time, for lack of room. */
  public void noteShortened(Instant now) {
    catalog.putNote(SHORTENED, now.getEpochSecond());
  }

  /** Returns when that last happened, unless all that was lost would have expired by now. */
  public Optional<Instant> shortenedAt(Instant now) {
    return catalog
        .note(SHORTENED)
        .map(Instant::ofEpochSecond)
        .filter(time -> time.plus(retention()).isAfter(now));
  }
}
