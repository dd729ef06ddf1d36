package org.geoquilt.catalog.statistics;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.kll.KllDoublesSketch;

/**
 * One column's sketches, in the library's serial forms, which its later releases read too.
 *
 * @param column its position
 * @param characters of all its strings, or 0 if they were not counted
 * @param distinct HyperLogLog, of the values' {@link SketchKeys}
 * @param frequent Misra-Gries, of the same
 * @param quantiles KLL, of numbers and times; empty for other types
 */
public record ColumnStatistics(
    int column, long nulls, long characters, byte[] distinct, byte[] frequent, byte[] quantiles) {
  /** A standard error of 3%, in half a KiB. */
  static final int LOG_REGISTERS = 10;

  /** It finds the values that are in more than about 2% of the rows. */
  static final int FREQUENT_SLOTS = 64;

  /** Ranks are within 4%. */
  static final int QUANTILE_K = 64;

  static ColumnStatistics of(
      int column,
      long nulls,
      long characters,
      HllSketch distinct,
      FrequentLongsSketch frequent,
      KllDoublesSketch quantiles) {
    return new ColumnStatistics(
        column,
        nulls,
        characters,
        distinct.toCompactByteArray(),
        frequent.toByteArray(),
        quantiles.toByteArray());
  }

  HllSketch distinctSketch() {
    return HllSketch.heapify(distinct);
  }

  FrequentLongsSketch frequentSketch() {
    return FrequentLongsSketch.getInstance(MemorySegment.ofArray(frequent));
  }

  KllDoublesSketch quantileSketch() {
    return KllDoublesSketch.heapify(MemorySegment.ofArray(quantiles));
  }

  ColumnStatistics merge(ColumnStatistics other) {
    HllUnion union = new HllUnion(LOG_REGISTERS);
    union.update(distinctSketch());
    union.update(other.distinctSketch());
    KllDoublesSketch ranks = quantileSketch();
    ranks.merge(other.quantileSketch());
    return of(
        column,
        nulls + other.nulls,
        characters + other.characters,
        union.getResult(),
        frequentSketch().merge(other.frequentSketch()),
        ranks);
  }

  int bytes() {
    return distinct.length + frequent.length + quantiles.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ColumnStatistics that
        && column == that.column
        && nulls == that.nulls
        && characters == that.characters
        && Arrays.equals(distinct, that.distinct)
        && Arrays.equals(frequent, that.frequent)
        && Arrays.equals(quantiles, that.quantiles);
  }

  @Override
  public int hashCode() {
    return 31 * column + Long.hashCode(nulls);
  }
}
