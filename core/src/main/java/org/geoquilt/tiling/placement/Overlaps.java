package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.tiling.sampling.Sample;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.hprtree.HPRtree;

/**
 * Join size estimation by sampling: where shapes lie on other shapes. Workers keep totals of their
 * points, but join shapes afresh, so a small table whose shapes lie many deep can cost more than
 * all other rows together.
 *
 * <p>A shape makes a pair with each other one whose box has its centre. So parcels that only share
 * their edges make none.
 */
final class Overlaps {
  /** In points. It gives the pairs about half of Atlas's work, as its mix of queries does. */
  private static final double PAIR_WEIGHT = 100;

  /** A box over a greater part of the centres is a giant's, and says little of what that covers. */
  private static final double MOST_COVERED = 1.0 / 32;

  /** In a small sample, even a heap of ordinary shapes is a great part of all. */
  private static final int FEW_COVERED = 256;

  /** The boxes are tried in so many even passes, of which the later ones may be left out. */
  private static final int PASSES = 256;

  /** So many pairs take about a second. */
  private static final long MOST_PAIRS = 20_000_000;

  private Overlaps() {}

  /**
   * Returns the pairs among some rows, at the centres of their lower shapes. Their weights are
   * parts of the whole work that queries are expected to spend on the rows, and add up to under 1.
   */
  static Sample of(Sample rows) {
    Sample pairs = count(rows.shapes());
    return pairs.times(PAIR_WEIGHT / Math.max(1, PAIR_WEIGHT * pairs.weight() + rows.weight()));
  }

  private static Sample count(List<Sample.Shape> shapes) {
    HPRtree centres = new HPRtree();
    long[] keys = new long[shapes.size()];
    for (int at = 0; at < keys.length; at++) {
      Box box = shapes.get(at).box();
      double x = (box.minX() + box.maxX()) / 2;
      double y = (box.minY() + box.maxY()) / 2;
      keys[at] = Grid.key(x, y);
      centres.insert(new Envelope(x, x, y, y), at);
    }
    double[] pairs = new double[keys.length];
    java.util.Map<Long, double[]> depths = new java.util.TreeMap<>();
    IntArrayList covered = new IntArrayList();
    double mostCovered = Math.max(FEW_COVERED, MOST_COVERED * keys.length);
    long found = 0;
    int pass = 0;
    for (; pass < PASSES && found < MOST_PAIRS; pass++) {
      for (int upper = pass; upper < keys.length; upper += PASSES) {
        Box box = shapes.get(upper).box();
        covered.clear();
        centres.query(
            new Envelope(box.minX(), box.maxX(), box.minY(), box.maxY()),
            lower -> covered.add((int) lower));
        found += covered.size();
        double[] depth = depths.computeIfAbsent(shapes.get(upper).table(), _ -> new double[keys.length]);
        for (int lower : covered.size() <= mostCovered ? covered.toIntArray() : new int[0]) {
          depth[lower] += lower == upper ? 0 : shapes.get(upper).count();
        }
      }
    }
    double[] chains = new double[keys.length];
    for (double[] depth : depths.values()) for (int at = 0; at < keys.length; at++) {
      double d = depth[at] * PASSES / pass;
      chains[at] += pairs[at] * d;
      pairs[at] += d * shapes.get(at).count();
    }
    double c = Double.parseDouble(System.getProperty("ch", "0"));
    double P = java.util.Arrays.stream(pairs).sum(), C = java.util.Arrays.stream(chains).sum();
    if (Boolean.getBoolean("say")) System.out.println(P + " " + C);
    for (int at = 0; at < keys.length; at++) pairs[at] = (1 - c) * pairs[at] + c * chains[at] * P / C;
    return Sample.sorting(keys, pairs, List.of());
  }
}
