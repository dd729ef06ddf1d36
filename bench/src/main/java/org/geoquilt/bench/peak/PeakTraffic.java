package org.geoquilt.bench.peak;

import java.time.Duration;

/**
 * What one run sends. Rates are requests a second, and zero means none.
 *
 * @param analysts how many connections send the queries
 * @param writers how many connections send the feed
 * @param loadEvery the time for each pair of late loads; zero for none
 * @param patience how long each untimed step waits for the server
 * @param samples how many answers are checked
 * @param queueTimeout the analysts' {@code geoquilt.queue_timeout}; zero for none
 */
public record PeakTraffic(
    int analysts,
    double queryRate,
    int writers,
    double feedRate,
    double correctionRate,
    Duration loadEvery,
    Duration length,
    Duration patience,
    long seed,
    int samples,
    Duration queueTimeout) {
  /** As the rate of queries: each analyst sends the next one when the last is answered. */
  public static final double NO_THINK_TIME = Double.POSITIVE_INFINITY;

  /** The longest that Atlas lets any query take. */
  public static final Duration USUAL_PATIENCE = Duration.ofSeconds(90);

  private static final int MOST_CONNECTIONS = 10_000;
  private static final int MOST_SAMPLES = 1000;
  private static final int HIGHEST_RATE = 100_000;
  private static final Duration LONGEST = Duration.ofDays(1);

  public PeakTraffic {
    requireWithin("--analysts", analysts, 0, MOST_CONNECTIONS);
    requireWithin("--writers", writers, 1, MOST_CONNECTIONS);
    requireWithin("--rate", queryRate == NO_THINK_TIME ? 0 : queryRate, 0, HIGHEST_RATE);
    requireWithin("--feed", feedRate, 0, HIGHEST_RATE);
    requireWithin("--corrections", correctionRate, 0, HIGHEST_RATE);
    requireWithin("--load-every", (double) loadEvery.toSeconds(), 0, LONGEST.toSeconds());
    requireWithin("--seconds", (double) length.toSeconds(), 1, LONGEST.toSeconds());
    requireWithin("--patience", (double) patience.toSeconds(), 1, LONGEST.toSeconds());
    requireWithin("--verify", samples, 0, MOST_SAMPLES);
  }

  /** For analysts who wait for as long as it takes. */
  public PeakTraffic(
      int analysts,
      double queryRate,
      int writers,
      double feedRate,
      double correctionRate,
      Duration loadEvery,
      Duration length,
      Duration patience,
      long seed,
      int samples) {
    this(
        analysts,
        queryRate,
        writers,
        feedRate,
        correctionRate,
        loadEvery,
        length,
        patience,
        seed,
        samples,
        Duration.ZERO);
  }

  private static void requireWithin(String option, double value, long least, long most) {
    if (!(value >= least && value <= most)) {
      throw new IllegalArgumentException("%s must be from %d to %d".formatted(option, least, most));
    }
  }
}
