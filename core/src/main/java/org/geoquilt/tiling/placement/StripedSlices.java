package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.geoquilt.tiling.Layout;

/**
 * Striping: the slices of the coordinates that are so hot that every region has an equal part of
 * them, whatever else it has. Then it does not matter how many matches such a coordinate has.
 */
final class StripedSlices {
  /** Of all the weight. */
  private static final double LEAST_SHARE = 0.125;

  /** With fewer slices for each region, the parts could not be about equal. */
  private static final int LEAST_PER_REGION = 2;

  private StripedSlices() {}

  /** The positions of the tiles that are striped. */
  static BitSet of(Layout layout, int regions) {
    BitSet slices = new BitSet();
    HotCoordinates.hot(layout, LEAST_SHARE * layout.weight()).stream()
        .filter(hot -> hot.end() - hot.first() >= LEAST_PER_REGION * regions)
        .forEach(hot -> slices.set(hot.first(), hot.end()));
    return slices;
  }

  /**
   * The same regions, but for the slices that have none or are more than their region's part. Rows
   * fall evenly on a coordinate's keys, so keys are a better measure here than a sampled weight.
   */
  static int[] evened(AffinityGraph graph, int[] regionOf, int regions) {
    int[] slices =
        IntStream.range(0, graph.size()).filter(node -> !graph.isMovable(node)).toArray();
    long part = Arrays.stream(slices).mapToLong(graph::stripeKeys).sum() / regions;
    long[] held = new long[regions];
    IntList surplus = new IntArrayList();
    for (int slice : slices) {
      int region = regionOf[slice];
      if (region == MirrorGroups.NONE || held[region] + graph.stripeKeys(slice) > part) {
        surplus.add(slice);
      } else {
        held[region] += graph.stripeKeys(slice);
      }
    }
    int[] evened = regionOf.clone();
    for (int slice : surplus.toIntArray()) {
      int least = Math.max(0, regionOf[slice]);
      for (int region = 0; region < regions; region++) {
        least = held[region] < held[least] ? region : least;
      }
      evened[slice] = least;
      held[least] += graph.stripeKeys(slice);
    }
    return evened;
  }
}
