package org.geoquilt.tiling.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Over-decomposition, and greedy vector packing: cuts the tiles into several compact
 * <em>regions</em> for each worker, and deals them so that each gets some of every kind of place.
 * One query may spend all its time in the open country, and another where shapes lie deep.
 */
final class RegionDealer {

  /** A smaller region would be all border. */
  private static final int LEAST_TILES = 16;

  /**
   * So would one whose rows weigh less than so many points: borders would cost more than it saves.
   */
  private static final double LEAST_WEIGHT = 1.4e6;

  private RegionDealer() {}

  static int regionsPerWorker(TileGraph graph, int workers) {
    double rows = IntStream.range(0, graph.size()).mapToDouble(graph::rowWeight).sum();
    long room = Math.min(graph.size() / LEAST_TILES, (long) (rows / LEAST_WEIGHT));
    return Math.clamp(room / workers, 1, Placement.REGIONS);
  }

  /** The tiles of each worker, in no order of workers. */
  static List<int[]> deal(TileGraph graph, int workers) {
    int each = regionsPerWorker(graph, workers);
    List<int[]> regions =
        new RStarSplit(graph).divide(IntStream.range(0, graph.size()).toArray(), workers * each);
    double[] area = shares(regions, tile -> Math.sqrt(graph.box(tile).area()));
    double[] depth =
        shares(regions, tile -> Math.max(0, graph.weight(tile) - graph.rowWeight(tile)));
    double[] areaDealt = new double[workers];
    double[] depthDealt = new double[workers];
    int[] dealt = new int[workers];
    List<int[]> hands = new ArrayList<>();
    IntStream.range(0, workers).forEach(_ -> hands.add(new int[0]));
    Comparator<Integer> byOddness =
        Comparator.comparingDouble(region -> Math.hypot(area[region], depth[region]));
    for (int region :
        IntStream.range(0, regions.size()).boxed().sorted(byOddness.reversed()).toList()) {
      int best = -1;
      double leastAlike = Double.POSITIVE_INFINITY;
      for (int worker = 0; worker < workers; worker++) {
        double alike = area[region] * areaDealt[worker] + depth[region] * depthDealt[worker];
        if (dealt[worker] < each && alike < leastAlike) {
          best = worker;
          leastAlike = alike;
        }
      }
      areaDealt[best] += area[region];
      depthDealt[best] += depth[region];
      dealt[best]++;
      hands.set(
          best,
          IntStream.concat(Arrays.stream(hands.get(best)), Arrays.stream(regions.get(region)))
              .toArray());
    }
    return hands;
  }

  /** How much of something each region has, above or below the mean, in means. */
  private static double[] shares(List<int[]> regions, IntToDoubleFunction ofTile) {
    double[] sums =
        regions.stream()
            .mapToDouble(tiles -> Arrays.stream(tiles).mapToDouble(ofTile).sum())
            .toArray();
    double mean = Arrays.stream(sums).average().orElseThrow();
    return Arrays.stream(sums).map(sum -> mean > 0 ? sum / mean - 1 : 0).toArray();
  }
}
