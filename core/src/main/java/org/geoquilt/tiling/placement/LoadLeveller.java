package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Load balancing along shortest paths, where reinsertion alone would stall. A region with too much
 * finds the nearest one with room, and each region on the way passes on the node that scores best
 * next door. A region with too little does the reverse. Regions that are within the limits start
 * nothing, so a local change stays local.
 */
final class LoadLeveller {
  /** A region below this multiple of the mean load takes more. */
  private static final double LEAST_LOAD = 0.85;

  /** A region is left as it is when so many paths have not helped. */
  private static final int MOST_PATHS = 12;

  /** A smaller gain than this is a rounding error. */
  private static final double LEAST_GAIN = 1e-9;

  private static final int UNREACHED = -1;

  private final AffinityGraph graph;
  private final GainLoss placement;

  private LoadLeveller(AffinityGraph graph, GainLoss placement) {
    this.graph = graph;
    this.placement = placement;
  }

  /**
   * Tries to bring every region down to a multiple of the mean load. The caller judges the result.
   */
  static void level(AffinityGraph graph, GainLoss placement, double mostLoad) {
    LoadLeveller leveller = new LoadLeveller(graph, placement);
    boolean moved = true;
    for (int round = 0; round < graph.size() && moved; round++) {
      moved = false;
      for (int region = 0; region < placement.regions(); region++) {
        if (placement.load(region) > mostLoad || placement.load(region) < LEAST_LOAD) {
          moved |= leveller.relieve(region);
        }
      }
    }
  }

  /**
   * Searches breadth first for a region on the other side of the mean, and shifts one node's load.
   */
  private boolean relieve(int start) {
    double sign = Math.signum(placement.load(start) - 1);
    int[] cameFrom = new int[placement.regions()];
    Arrays.fill(cameFrom, UNREACHED);
    cameFrom[start] = start;
    int tried = 0;
    IntList ring = nextRing(IntList.of(start), cameFrom);
    while (!ring.isEmpty() && tried < MOST_PATHS) {
      ring.sort(
          (int left, int right) ->
              Double.compare(sign * placement.load(left), sign * placement.load(right)));
      for (int end : ring.toIntArray()) {
        if (sign * (placement.load(end) - 1) < 0) {
          List<Integer> path = new ArrayList<>(List.of(end));
          while (path.getLast() != start) {
            path.add(cameFrom[path.getLast()]);
          }
          if (shiftAlong(sign > 0 ? path.reversed() : path)) {
            return true;
          }
          tried++;
        }
      }
      ring = nextRing(ring, cameFrom);
    }
    return false;
  }

  private IntList nextRing(IntList ring, int[] cameFrom) {
    IntList next = new IntArrayList();
    for (int region : ring.toIntArray()) {
      for (int node : placement.nodesOf(region).toIntArray()) {
        for (int neighbour : graph.neighbours(node).toIntArray()) {
          int other = placement.regionOf(neighbour);
          if (cameFrom[other] == UNREACHED && graph.isMovable(node) && graph.isMovable(neighbour)) {
            cameFrom[other] = region;
            next.add(other);
          }
        }
      }
    }
    return next;
  }

  /**
   * Each region gives the next one a node. That is undone unless their loads are more even for it.
   */
  private boolean shiftAlong(List<Integer> path) {
    double before = squaredLoads(path);
    IntList moved = new IntArrayList();
    for (int step = 1; step < path.size() && moved.size() == step - 1; step++) {
      int taker = path.get(step);
      Arrays.stream(placement.bordering(path.get(step - 1), taker))
          .boxed()
          .max(Comparator.comparingDouble(node -> placement.advantage(node, taker)))
          .ifPresent(
              node -> {
                placement.move(node, taker);
                moved.add(node.intValue());
              });
    }
    if (squaredLoads(path) < before - LEAST_GAIN) {
      return true;
    }
    for (int step = moved.size() - 1; step >= 0; step--) {
      placement.move(moved.getInt(step), path.get(step));
    }
    return false;
  }

  private double squaredLoads(List<Integer> regions) {
    return regions.stream().mapToDouble(placement::load).map(load -> load * load).sum();
  }
}
