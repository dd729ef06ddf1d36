package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.List;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sample;

/** Where the rows of each tile lie before a placement, and so what a move would cost. */
final class CurrentReplicas {
  private final List<IntList> holders;
  private final double[] stored;
  private final double meanTileWeight;

  /**
   * Of tiles that name the workers that hold them now.
   *
   * @param workers sorted; any other holder is leaving, and is ignored
   * @param stored the rows that would have to move, unlike those that are yet to be written
   */
  CurrentReplicas(Layout layout, List<String> workers, Sample stored) {
    holders = layout.tiles().stream().map(tile -> positions(tile.replicas(), workers)).toList();
    this.stored = stored.weigh(layout.cells());
    meanTileWeight = Math.max(1, layout.rowWeight()) / layout.tiles().size();
  }

  private static IntList positions(List<String> names, List<String> workers) {
    return IntArrayList.toList(
        names.stream()
            .mapToInt(name -> Collections.binarySearch(workers, name))
            .filter(at -> at >= 0));
  }

  /** The preferred replica first. */
  IntList holders(int tile) {
    return holders.get(tile);
  }

  /** The weight that copying the tile moves, over the weight of a mean tile. */
  double copyCost(int tile) {
    return stored[tile] / meanTileWeight;
  }

  /** Nothing if the worker holds the tile already, else {@link #copyCost}. */
  double moveCost(int tile, int worker) {
    return holders(tile).contains(worker) ? 0 : copyCost(tile);
  }
}
