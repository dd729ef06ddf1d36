package org.geoquilt.tiling.placement;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Turns measured work into the weights of tiles, and back.
 *
 * <p>Half of all weight goes by rows, and half by work. So hot tiles and shards are cut finer, but
 * idle ones do not merge into pieces that are too large to copy.
 */
final class WorkWeights {
  private static final double BY_ROWS = TileCosts.LEAST_DEARNESS_TO_COPY;

  /**
   * A recorded dearness multiplies the chance in every later sample of the rows. With a greater
   * one, a few sampled keys could pass for an imbalance.
   */
  private static final double MOST_RECORDED_DEARNESS = 8;

  /** One round is exact, unless there are spares or a region has twice the mean rows. */
  private static final int ROUNDS = 32;

  private WorkWeights() {}

  /** Returns the same tiles with the same rows, weighed by this work of each. */
  static Layout blended(Layout layout, double[] work) {
    double scale = (1 - BY_ROWS) * layout.rowWeight() / Arrays.stream(work).sum();
    return weighed(
        layout,
        IntStream.range(0, work.length)
            .mapToDouble(at -> BY_ROWS * layout.tiles().get(at).rowWeight() + scale * work[at])
            .toArray());
  }

  /** Returns the work in a {@link #blended} tile, or in one that was cut from such tiles. */
  static double workOf(Tile tile) {
    return Math.max(0, tile.weight() - BY_ROWS * tile.rowWeight());
  }

  /**
   * Returns the weights to record for a layout that was placed by measured work: those nearest to
   * the blended ones under which its regions are equal. {@link LayoutDrift} then leaves it alone
   * until its rows change, and does not undo what the measurement asked for.
   */
  static Layout recorded(Layout layout, MirrorGroups groups) {
    List<Tile> tiles = layout.tiles();
    int[] regionOf = tiles.stream().mapToInt(tile -> groups.holding(tile.replicas())).toArray();
    double[] rows = tiles.stream().mapToDouble(Tile::rowWeight).toArray();
    double[] weights = new double[rows.length];
    Arrays.setAll(
        weights, at -> Math.min(tiles.get(at).weight(), MOST_RECORDED_DEARNESS * rows[at]));
    double[] rowsOfRegion = sums(rows, regionOf, groups.size());
    for (int round = 0; round < ROUNDS; round++) {
      double[] loads = LayoutDrift.loadsOfRegions(layout, weights, groups);
      double mean = Arrays.stream(loads).average().orElseThrow();
      double[] held = sums(weights, regionOf, groups.size());
      for (int at = 0; at < weights.length; at++) {
        int region = regionOf[at];
        double lacking = mean - loads[region];
        double spare = held[region] - BY_ROWS * rowsOfRegion[region];
        if (lacking > 0 && rows[at] > 0) {
          weights[at] += lacking * rows[at] / rowsOfRegion[region];
        } else if (lacking < 0 && spare > 0) {
          weights[at] -= Math.min(1, -lacking / spare) * (weights[at] - BY_ROWS * rows[at]);
        }
      }
    }
    return weighed(layout, weights);
  }

  private static double[] sums(double[] values, int[] regionOf, int regions) {
    double[] sums = new double[regions];
    for (int at = 0; at < values.length; at++) {
      sums[regionOf[at]] += values[at];
    }
    return sums;
  }

  private static Layout weighed(Layout layout, double[] weights) {
    return new Layout(
        IntStream.range(0, weights.length)
            .mapToObj(
                at -> {
                  Tile tile = layout.tiles().get(at);
                  return tile.weight() > 0
                      ? tile.withDearness(weights[at] / tile.rowWeight())
                      : tile.withDearness(1);
                })
            .toList());
  }
}
