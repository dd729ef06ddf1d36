package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.geometry.Box;

/**
 * Divides tiles into groups of equal weight with the R*-tree's node split, applied from the top
 * down as R*-Grove does: sort along each axis, try every cut that leaves whole shares on both
 * sides, and take the one whose two boxes have the least margin.
 */
final class RStarSplit {
  /** The smaller side of a cut gets at least this part of the groups, as in the R*-tree. */
  private static final double LEAST_FILL = 0.4;

  private record Cut(int[] sorted, int position, int groupsBefore, double margin) {}

  private final AffinityGraph graph;
  private final double[] centreX;
  private final double[] centreY;

  RStarSplit(AffinityGraph graph) {
    this.graph = graph;
    centreX = new double[graph.size()];
    centreY = new double[graph.size()];
    for (int tile = 0; tile < graph.size(); tile++) {
      Box square = graph.site(tile);
      centreX[tile] = (square.minX() + square.maxX()) / 2;
      centreY[tile] = (square.minY() + square.maxY()) / 2;
    }
  }

  /** Exactly this many groups, none empty. There must be at least as many tiles. */
  List<int[]> divide(int[] tiles, int groups) {
    if (groups == 1) {
      return List.of(tiles);
    }
    Cut byX = bestCut(sorted(tiles, centreX, centreY), groups);
    Cut byY = bestCut(sorted(tiles, centreY, centreX), groups);
    Cut cut = byY.margin < byX.margin ? byY : byX;
    int[] before = Arrays.copyOf(cut.sorted, cut.position);
    int[] after = Arrays.copyOfRange(cut.sorted, cut.position, tiles.length);
    List<int[]> divided = new ArrayList<>(divide(before, cut.groupsBefore));
    divided.addAll(divide(after, groups - cut.groupsBefore));
    return divided;
  }

  private static int[] sorted(int[] tiles, double[] first, double[] second) {
    int[] sorted = tiles.clone();
    IntArrays.stableSort(
        sorted,
        (left, right) ->
            first[left] != first[right]
                ? Double.compare(first[left], first[right])
                : Double.compare(second[left], second[right]));
    return sorted;
  }

  private Cut bestCut(int[] sorted, int groups) {
    int size = sorted.length;
    double[] weightBefore = new double[size + 1];
    double[] margins = new double[size + 1];
    Box before = Box.EMPTY;
    Box after = Box.EMPTY;
    for (int taken = 1; taken <= size; taken++) {
      weightBefore[taken] = weightBefore[taken - 1] + graph.weight(sorted[taken - 1]);
      before = before.union(graph.box(sorted[taken - 1]));
      after = after.union(graph.box(sorted[size - taken]));
      margins[taken] += before.margin();
      margins[size - taken] += after.margin();
    }
    Cut best = null;
    int fewest = fewestOnASide(groups);
    for (int groupsBefore = fewest; groupsBefore <= groups - fewest; groupsBefore++) {
      int position = evenPosition(weightBefore, groupsBefore, groups);
      if (best == null || margins[position] < best.margin) {
        best = new Cut(sorted, position, groupsBefore, margins[position]);
      }
    }
    return best;
  }

  static int fewestOnASide(int groups) {
    return Math.max(1, (int) (groups * LEAST_FILL));
  }

  /** Returns where to cut sorted tiles, so that all groups can be equal and none is empty. */
  static int evenPosition(double[] weightBefore, int groupsBefore, int groups) {
    int size = weightBefore.length - 1;
    int even = nearest(weightBefore, weightBefore[size] * groupsBefore / groups);
    return Math.clamp(even, groupsBefore, size - (groups - groupsBefore));
  }

  private static int nearest(double[] ascending, double wanted) {
    int found = Arrays.binarySearch(ascending, wanted);
    int above = found >= 0 ? found : -found - 1;
    return ascending[above] - wanted < wanted - ascending[above - 1] ? above : above - 1;
  }
}
