package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.objects.Object2DoubleMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.tiling.Layout;

/**
 * What it would cost to copy each node of a graph to a worker: the stored weight that the worker
 * lacks, over the weight of a mean node.
 */
final class CopyCosts {
  private final double[] stored;
  private final List<Object2DoubleMap<String>> held = new ArrayList<>();

  /**
   * Takes tiles that name the workers that hold them now.
   *
   * @param storedByTile the rows that would have to move, unlike those that are yet to be written
   * @param nodes the tiles of each node
   */
  CopyCosts(Layout layout, double[] storedByTile, List<int[]> nodes) {
    double meanWeight = Math.max(1, layout.rowWeight()) / nodes.size();
    stored = new double[nodes.size()];
    for (int[] tiles : nodes) {
      Object2DoubleOpenHashMap<String> byWorker =
          new Object2DoubleOpenHashMap<>(Placement.REPLICAS);
      for (int tile : tiles) {
        double weight = storedByTile[tile] / meanWeight;
        stored[held.size()] += weight;
        layout.tiles().get(tile).replicas().forEach(worker -> byWorker.addTo(worker, weight));
      }
      held.add(byWorker);
    }
  }

  double of(int node, String worker) {
    return stored[node] - held.get(node).getDouble(worker);
  }

  /** The mean for some workers. */
  double of(int node, List<String> workers) {
    double sum = 0;
    for (String worker : workers) {
      sum += of(node, worker);
    }
    return sum / workers.size();
  }
}
