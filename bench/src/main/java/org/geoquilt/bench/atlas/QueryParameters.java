package org.geoquilt.bench.atlas;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * What an analyst fills into a query.
 *
 * @param day when its period starts, in days since 2017-01-01
 * @param x with {@code y}, the corner of a map window, in thousandths of a degree into the map
 */
public record QueryParameters(int day, int species, int x, int y) {
  /** Those for which the answers are known. */
  public static final QueryParameters CHECKED = new QueryParameters(1200, 3, 300, 100);

  private static final int LAST_DAY = 2500;
  private static final int WINDOW = 250;
  private static final double[] SPECIES = zipf(2000, 1.01);
  private static final double[] PLACES = zipf(1000, 1.1);

  /** Those of one of a query's timed runs alone. */
  public static QueryParameters solo(int run) {
    return new QueryParameters(
        CHECKED.day + 97 * run, CHECKED.species + run, CHECKED.x + 37 * run, CHECKED.y);
  }

  /** Any day; species and places by popularity. */
  public static QueryParameters draw(RandomGenerator random, double scale) {
    int place = rank(PLACES, random);
    return new QueryParameters(
        random.nextInt(LAST_DAY + 1),
        rank(SPECIES, random),
        corner(murmur(place, 1), 60 * Math.sqrt(scale)),
        corner(murmur(place, 2), 25 * Math.sqrt(scale)));
  }

  private static int corner(long hash, double mapDegrees) {
    return (int) Math.abs(hash % Math.max(1, (int) (1000 * mapDegrees) - WINDOW));
  }

  /** MurmurHash64A, which is pgbench's {@code hash}: a pgbench script can visit the same places. */
  private static long murmur(long value, long seed) {
    long multiplier = 0xc6a4a7935bd1e995L;
    long mixed = value * multiplier;
    mixed = (mixed ^ (mixed >>> 47)) * multiplier;
    long hash = (seed ^ (Long.BYTES * multiplier) ^ mixed) * multiplier;
    hash = (hash ^ (hash >>> 47)) * multiplier;
    return hash ^ (hash >>> 47);
  }

  /** The running sums of the ranks' weights. */
  private static double[] zipf(int ranks, double exponent) {
    double[] sums = new double[ranks];
    Arrays.setAll(sums, index -> Math.pow(index + 1, -exponent));
    for (int index = 1; index < ranks; index++) {
      sums[index] += sums[index - 1];
    }
    return sums;
  }

  private static int rank(double[] sums, RandomGenerator random) {
    int found = Arrays.binarySearch(sums, random.nextDouble(sums[sums.length - 1]));
    return found >= 0 ? found + 1 : -found;
  }
}
