package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;

/**
 * Recursive ham-sandwich cuts: divides tiles into regions that have equal weights, and also about
 * equally many {@link Overlaps}. A mix of queries is then even, whichever of the two it mostly pays
 * for. A cut runs along an axis, and may take one step aside on its way, which passes a heap of
 * shapes to the other side. See journal/two-measures.md.
 */
final class EquitableSplit {
  /** A cut may be twice as long to spare each region of its fuller side this part of its work. */
  private static final double NOTABLE_EXCESS = 0.06;

  /** Where a cut may step aside, and how far, as parts of its length. */
  private static final List<Double> PLACES = List.of(0.2, 0.35, 0.5, 0.65, 0.8);

  private static final List<Double> STEPS = List.of(-0.5, -0.3, -0.15, 0.15, 0.3, 0.5);

  /** These are a mean tile's ties. A gap in the rows must not be worth any imbalance. */
  private static final double LEAST_TIES = 1;

  /**
   * Puts the first tiles in some order on one side.
   *
   * @param ties the weight of those that it cuts
   * @param excess the pairs that it gives each region of its fuller side without need
   */
  private record Cut(int[] sorted, int position, int regionsBefore, double ties, double excess) {
    double price(double leastTies) {
      return ties / leastTies + Math.pow(excess / Double.parseDouble(System.getProperty("ne","0.06")), 2);
    }
  }

  private final AffinityGraph graph;
  private final double[] pairs;
  private final double pairsOfMeanRegion;

  /** The pairs are each tile's work on overlaps, where a mean region's whole work is 1. */
  EquitableSplit(AffinityGraph graph, double[] pairs, int regions) {
    this.graph = graph;
    this.pairs = pairs;
    pairsOfMeanRegion = Arrays.stream(pairs).sum() / regions;
  }

  /** Returns exactly this many regions, none empty. There must be at least as many tiles. */
  List<int[]> divide(int[] tiles, int regions) {
    if (regions == 1
        || Arrays.stream(tiles).mapToDouble(tile -> pairs[tile]).sum() < NOTABLE_EXCESS) {
      return new RStarSplit(graph).divide(tiles, regions);
    }
    List<AffinityGraph.Tie> ties = graph.tiesWithin(tiles);
    List<Cut> cuts = new ArrayList<>();
    for (boolean upright : new boolean[] {true, false}) {
      addCuts(sorted(tiles, upright, 0, 0), ties, regions, cuts);
      for (double place : PLACES) {
        STEPS.forEach(step -> addCuts(sorted(tiles, upright, place, step), ties, regions, cuts));
      }
    }
    double least = Math.max(LEAST_TIES, cuts.stream().mapToDouble(Cut::ties).min().orElseThrow());
    Cut cut =
        cuts.stream().min(Comparator.comparingDouble(each -> each.price(least))).orElseThrow();
    int[] before = Arrays.copyOf(cut.sorted, cut.position);
    int[] after = Arrays.copyOfRange(cut.sorted, cut.position, tiles.length);
    List<int[]> divided = new ArrayList<>(divide(before, cut.regionsBefore));
    divided.addAll(divide(after, regions - cut.regionsBefore));
    return divided;
  }

  /** Returns the tiles in the order in which a cut of this form passes them, as it is shifted. */
  private int[] sorted(int[] tiles, boolean upright, double place, double step) {
    Box rows = Arrays.stream(tiles).mapToObj(graph::box).reduce(Box.EMPTY, Box::union);
    double start = upright ? rows.minY() : rows.minX();
    double length = rows.isEmpty() ? 0 : (upright ? rows.maxY() : rows.maxX()) - start;
    double[] across = new double[tiles.length];
    double[] along = new double[tiles.length];
    for (int at = 0; at < tiles.length; at++) {
      Box site = graph.site(tiles[at]);
      (upright ? across : along)[at] = (site.minX() + site.maxX()) / 2;
      (upright ? along : across)[at] = (site.minY() + site.maxY()) / 2;
      across[at] += along[at] > start + place * length ? step * length : 0;
    }
    int[] order = IntStream.range(0, tiles.length).toArray();
    DoubleArrays.radixSortIndirect(order, across, along, true);
    return Arrays.stream(order).map(at -> tiles[at]).toArray();
  }

  private void addCuts(int[] sorted, List<AffinityGraph.Tie> ties, int regions, List<Cut> cuts) {
    int size = sorted.length;
    double[] weightBefore = new double[size + 1];
    double[] pairsBefore = new double[size + 1];
    for (int at = 0; at < size; at++) {
      weightBefore[at + 1] = weightBefore[at] + graph.weight(sorted[at]);
      pairsBefore[at + 1] = pairsBefore[at] + pairs[sorted[at]];
    }
    double[] cutTies = cutAtEachPosition(sorted, ties);
    double harmless = Math.max(pairsBefore[size] / regions, pairsOfMeanRegion);
    int fewest = RStarSplit.fewestOnASide(regions);
    for (int before = fewest; before <= regions - fewest; before++) {
      int position = RStarSplit.evenPosition(weightBefore, before, regions);
      double fuller =
          Math.max(
              pairsBefore[position] / before,
              (pairsBefore[size] - pairsBefore[position]) / (regions - before));
      cuts.add(
          new Cut(sorted, position, before, cutTies[position], Math.max(0, fuller - harmless)));
    }
  }

  /** A tie is cut wherever some of its tiles come before a position, and some after. */
  private double[] cutAtEachPosition(int[] sorted, List<AffinityGraph.Tie> ties) {
    int[] rank = new int[graph.size()];
    for (int at = 0; at < sorted.length; at++) {
      rank[sorted[at]] = at;
    }
    double[] cut = new double[sorted.length + 1];
    for (AffinityGraph.Tie tie : ties) {
      int first = sorted.length;
      int last = 0;
      for (int tile : tie.nodes()) {
        first = Math.min(first, rank[tile]);
        last = Math.max(last, rank[tile]);
      }
      cut[first + 1] += tie.weight();
      cut[last + 1] -= tie.weight();
    }
    for (int at = 1; at < cut.length; at++) {
      cut[at] += cut[at - 1];
    }
    return cut;
  }
}
