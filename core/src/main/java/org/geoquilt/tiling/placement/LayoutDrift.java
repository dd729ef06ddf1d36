package org.geoquilt.tiling.placement;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * How far a layout is from what {@link Placement} would make. The limits here are looser than
 * placement's own, so that what was just placed is left alone until the rows really change.
 */
public enum LayoutDrift {
  NONE,

  /** The tiles and their workers will do, but their recorded weights are out of date. */
  WEIGHTS,

  /**
   * A worker has come or gone, a region has too much, a tile should be split, or the replicas are
   * not groups of mirrors.
   */
  PLACEMENT;

  /** A region may have this multiple of the mean load. */
  static final double MOST_LOAD = 1.1;

  /** An excess of fewer points than this slows no query. */
  private static final double NEGLIGIBLE_WEIGHT = 1000;

  /** Over the weight at which a tile splits. */
  private static final double MOST_TILE_WEIGHT = 4;

  private static final double MOST_WEIGHT_ERROR = 0.1;

  /** As a multiple of the rows that a region has. */
  private static final double MOST_ABSORBED = 2;

  /**
   * Weights are compared for runs of this many tiles. Two samples of the same rows differ by a
   * tenth in single tiles, and new weights make every node read the whole layout again.
   */
  private static final int TILES_PER_COMPARISON = 8;

  /** A run also has this many sampled keys on average, so that chance moves it by a twentieth. */
  private static final long KEYS_PER_COMPARISON = 512;

  /**
   * Judges a layout by all the rows that it holds or is about to, and the host of each worker it
   * may use.
   */
  public static LayoutDrift of(
      Layout layout, Sample stored, Map<String, String> hosts, int minTiles) {
    Set<String> workers = hosts.keySet();
    if (!layout.workers().equals(workers) || layout.tiles().size() < minTiles) {
      return PLACEMENT;
    }
    MirrorGroups groups = new MirrorGroups(layout, new FailureDomains(hosts));
    if (!isMirrored(layout, groups)) {
      return PLACEMENT;
    }
    Sample rows = layout.workOf(stored);
    double total = rows.weight();
    double tileLimit = MOST_TILE_WEIGHT * TileSplitter.limit(total, workers.size(), minTiles);
    double[] weights = rows.weigh(layout.cells());
    double heaviest = 0;
    int run =
        Math.clamp(
            KEYS_PER_COMPARISON * weights.length / Math.max(1, rows.keys().length),
            TILES_PER_COMPARISON,
            Integer.MAX_VALUE);
    double[] errors = new double[Math.ceilDiv(weights.length, run)];
    for (int position = 0; position < weights.length; position++) {
      Tile tile = layout.tiles().get(position);
      if (weights[position] > tileLimit && rows.divides(tile.cell())) {
        return PLACEMENT;
      }
      heaviest = Math.max(heaviest, weights[position]);
      errors[position / run] += weights[position] - tile.weight();
    }
    double[] loads = loadsOfRegions(layout, weights, groups);
    double mean = Arrays.stream(loads).average().orElseThrow();
    double loadLimit = Math.max(MOST_LOAD * mean, mean + Math.max(heaviest, NEGLIGIBLE_WEIGHT));
    if (Arrays.stream(loads).anyMatch(load -> load > loadLimit)) {
      return PLACEMENT;
    }
    double error = Arrays.stream(errors).map(Math::abs).sum();
    return error > MOST_WEIGHT_ERROR * total ? WEIGHTS : NONE;
  }

  /**
   * Whether rows that the workers have made may land on the layout as it is, because no region
   * would grow more than threefold. Moving first would hold up their statement, and take tiles away
   * from the workers that have the rows.
   */
  public static boolean canAbsorb(Layout layout, Sample incoming) {
    double[] weights = incoming.weigh(layout.cells());
    Map<List<String>, Double> room = new LinkedHashMap<>();
    for (int position = 0; position < weights.length; position++) {
      Tile tile = layout.tiles().get(position);
      room.merge(
          tile.replicas(), MOST_ABSORBED * tile.rowWeight() - weights[position], Double::sum);
    }
    return room.values().stream().allMatch(left -> left >= 0);
  }

  static double[] loadsOfRegions(Layout layout, double[] weights, MirrorGroups groups) {
    Map<List<String>, Double> bySet = new LinkedHashMap<>();
    for (int tile = 0; tile < weights.length; tile++) {
      bySet.merge(layout.tiles().get(tile).replicas(), weights[tile], Double::sum);
    }
    List<List<String>> sets = List.copyOf(bySet.keySet());
    double[] work = groups.workOfMirrors(sets, sets.stream().mapToDouble(bySet::get).toArray());
    double[] loads = new double[groups.size()];
    for (int set = 0; set < work.length; set++) {
      loads[groups.holding(sets.get(set))] += work[set];
    }
    return loads;
  }

  /** It is not after an upgrade, an urgent repair, or a move that was only partly made. */
  private static boolean isMirrored(Layout layout, MirrorGroups groups) {
    return Placement.hasShards(layout)
        && layout.replicaSets().stream()
            .map(ReplicaSet::replicas)
            .allMatch(
                replicas -> groups.domains().accepts(replicas) && groups.areOneGroup(replicas));
  }
}
