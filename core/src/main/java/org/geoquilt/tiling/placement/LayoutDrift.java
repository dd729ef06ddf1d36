package org.geoquilt.tiling.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.geoquilt.tiling.Layout;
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
   * A worker has come or gone or has too much, or a tile should be split or its replicas spread.
   */
  PLACEMENT;

  private static final double MOST_LOAD = 1.06;

  /** An excess of fewer points than this slows no query. */
  private static final double NEGLIGIBLE_WEIGHT = 1000;

  /** Over the weight at which a tile splits. */
  private static final double MOST_TILE_WEIGHT = 4;

  private static final double MOST_WEIGHT_ERROR = 0.1;

  /**
   * Judges a layout by all the rows that it holds or is about to, and the host of each worker it
   * may use.
   */
  public static LayoutDrift of(
      Layout layout, Sample stored, Map<String, String> hosts, int minTiles) {
    Set<String> workers = hosts.keySet();
    if (!layout.workers().equals(workers)
        || layout.tiles().size() < minTiles
        || !isSpread(layout, hosts)) {
      return PLACEMENT;
    }
    Sample rows = layout.workOf(stored);
    double total = rows.weight();
    double tileLimit = MOST_TILE_WEIGHT * TileSplitter.limit(total, workers.size(), minTiles);
    double[] weights = rows.weigh(layout.cells());
    Map<String, Double> loads = new HashMap<>();
    double heaviest = 0;
    double error = 0;
    for (int position = 0; position < weights.length; position++) {
      Tile tile = layout.tiles().get(position);
      if (weights[position] > tileLimit && rows.divides(tile.cell())) {
        return PLACEMENT;
      }
      loads.merge(tile.replicas().getFirst(), weights[position], Double::sum);
      heaviest = Math.max(heaviest, weights[position]);
      error += Math.abs(weights[position] - tile.weight());
    }
    double mean = total / workers.size();
    double loadLimit = Math.max(MOST_LOAD * mean, mean + Math.max(heaviest, NEGLIGIBLE_WEIGHT));
    if (loads.values().stream().anyMatch(load -> load > loadLimit)) {
      return PLACEMENT;
    }
    return error > MOST_WEIGHT_ERROR * total ? WEIGHTS : NONE;
  }

  /** A move that was only partly made can leave a tile with too few workers or hosts. */
  private static boolean isSpread(Layout layout, Map<String, String> hosts) {
    int copies = Math.min(Placement.REPLICAS, hosts.size());
    int hostsWanted = Math.min(copies, Set.copyOf(hosts.values()).size());
    return layout.tiles().stream()
        .map(Tile::replicas)
        .allMatch(
            replicas ->
                replicas.size() == copies
                    && replicas.stream().map(hosts::get).distinct().count() == hostsWanted);
  }
}
