package org.geoquilt.catalog.statistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.apache.datasketches.kll.KllDoublesSketch;

/**
 * A column's sketches, read out as PostgreSQL has them: the most common values, and an equi-depth
 * histogram. All shares are of all rows, including those that are NULL. Immutable.
 */
public final class ValueDistribution {
  /** By identity: a table that has not changed is the same object in the next snapshot. */
  private static final Cache<ColumnStatistics, ValueDistribution> READ =
      Caffeine.newBuilder().weakKeys().build();

  private final double nulls;
  private final double characters;
  private final double distinct;
  private final Map<Long, Double> common = new HashMap<>();
  private final double ofAnyOther;

  /** Ascending values, and the share of the numbers that are at most each. */
  private final double[] bounds;

  private final double[] ranks;

  static ValueDistribution of(ColumnStatistics column, long rows) {
    return READ.get(column, _ -> new ValueDistribution(column, rows));
  }

  private ValueDistribution(ColumnStatistics column, long rows) {
    nulls = (double) column.nulls() / rows;
    characters = (double) column.characters() / rows;
    distinct = Math.max(1, column.distinctSketch().getEstimate());
    FrequentLongsSketch frequent = column.frequentSketch();
    double rest = 1 - nulls;
    for (FrequentLongsSketch.Row value : frequent.getFrequentItems(ErrorType.NO_FALSE_POSITIVES)) {
      // A value that is this common was counted nearly all along, and so lost nearly every purge.
      double share = (1 - nulls) * value.getUpperBound() / frequent.getStreamLength();
      common.put(value.getItem(), share);
      rest -= share;
    }
    ofAnyOther = Math.max(1.0 / rows, rest / Math.max(1, distinct - common.size()));
    KllDoublesSketch quantiles = column.quantileSketch();
    bounds = quantiles.isEmpty() ? new double[0] : quantiles.getSortedView().getQuantiles();
    ranks = new double[bounds.length];
    if (!quantiles.isEmpty()) {
      long[] weights = quantiles.getSortedView().getCumulativeWeights();
      Arrays.setAll(ranks, i -> (double) weights[i] / quantiles.getN());
    }
  }

  public double nulls() {
    return nulls;
  }

  /** In the mean row's string. */
  public double characters() {
    return characters;
  }

  /** At least 1. */
  public double distinct() {
    return distinct;
  }

  /** Of a number, a time or a string. It is never 0, since deleted rows make room for others. */
  public double equalTo(Object value) {
    return common.getOrDefault(SketchKeys.of(value), ofAnyOther);
  }

  /** Whether {@link #between} can be asked. */
  public boolean isOrdered() {
    return bounds.length > 0;
  }

  /** Above the one and up to the other, but no less than that of one value. */
  public double between(double low, double high) {
    return Math.max(ofAnyOther, (1 - nulls) * (atMost(high) - atMost(low)));
  }

  /** Linear between the bounds. */
  private double atMost(double value) {
    int above = 0;
    while (above < bounds.length && bounds[above] <= value) {
      above++;
    }
    if (above == 0 || above == bounds.length) {
      return above == 0 ? 0 : 1;
    }
    double way = (value - bounds[above - 1]) / (bounds[above] - bounds[above - 1]);
    return ranks[above - 1] + way * (ranks[above] - ranks[above - 1]);
  }
}
