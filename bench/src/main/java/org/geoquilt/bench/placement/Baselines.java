package org.geoquilt.bench.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;

/** Simpler placements of the same tiles. */
final class Baselines {
  private Baselines() {}

  /** Every tile on three workers drawn at random. */
  static Layout random(Layout layout, List<String> workers) {
    SplittableRandom random = new SplittableRandom(1);
    List<Tile> tiles = new ArrayList<>();
    for (Tile tile : layout.tiles()) {
      IntStream drawn = random.ints(0, workers.size()).distinct().limit(Placement.REPLICAS);
      tiles.add(tile.withReplicas(drawn.mapToObj(workers::get).toList()));
    }
    return new Layout(tiles);
  }

  /**
   * The curve cut into ranges of equal weight, each on three mirrors. Workers that are left over
   * get nothing.
   */
  static Layout hilbertRanges(Layout layout, List<String> workers) {
    int groups = workers.size() / Placement.REPLICAS;
    double share = layout.weight() / groups;
    double before = 0;
    List<Tile> tiles = new ArrayList<>();
    for (Tile tile : layout.tiles()) {
      int first =
          Placement.REPLICAS * Math.min(groups - 1, (int) ((before + tile.weight() / 2) / share));
      tiles.add(tile.withReplicas(workers.subList(first, first + Placement.REPLICAS)));
      before += tile.weight();
    }
    return new Layout(tiles);
  }
}
