package org.geoquilt.tiling.placement;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Declustering: deals dense areas, such as cities, among all regions in pieces of about a shard.
 *
 * <p>One large shape can cover a whole city. Its rows then all have the same matches, and cost many
 * times their weight, which no sample foretells. If a region were all city, every wide query would
 * wait for its mirrors. So each region is a compact part of the sparse tiles, and a few dense
 * pieces that lie far apart. journal/dense-areas.md has the figures.
 */
final class DenseAreas {
  /** With fewer regions, neither cities nor heaps of shapes are worth longer borders. */
  static final int LEAST_REGIONS = 16;

  /** A tile is dense above this many times the density of the sparsest quarter of the work. */
  private static final double DENSE = 64;

  /** Of a region's weight. A lighter area is diluted by the region around it. */
  private static final double LEAST_AREA_WEIGHT = 1.0 / 6;

  /** Of a region's weight. */
  private static final double PIECE_WEIGHT = 1.0 / 12;

  /** Pieces that would cut more than this part of the shapes on them are too small to deal out. */
  private static final double MOST_CUT = 0.1;

  private final AffinityGraph graph;
  private final int regions;

  /** Neighbours on the map are close in this list. It is empty if nothing is dealt out. */
  private final List<int[]> pieces;

  private final BitSet inPieces = new BitSet();

  /** The graph's nodes are the layout's tiles. */
  DenseAreas(Layout layout, AffinityGraph graph, Sample rows, int regions) {
    this.graph = graph;
    this.regions = regions;
    List<int[]> found = regions < LEAST_REGIONS ? List.of() : cutIntoPieces(graph, regions);
    pieces = found.isEmpty() || cut(layout, found, rows) > MOST_CUT ? List.of() : found;
    pieces.forEach(piece -> Arrays.stream(piece).forEach(inPieces::set));
  }

  /**
   * Divides all tiles into regions of equal weight, and gives each the same number of pieces. In
   * each round of dealing, the piece with the most pairs goes to the region with the fewest.
   *
   * @param pairs each tile's work on {@link Overlaps}, where a mean region's whole work is 1
   */
  List<int[]> divide(double[] pairs) {
    int[] sparse = IntStream.range(0, graph.size()).filter(tile -> !inPieces.get(tile)).toArray();
    List<int[]> divided =
        new ArrayList<>(new EquitableSplit(graph, pairs, regions).divide(sparse, regions));
    Comparator<int[]> byPairs =
        Comparator.comparingDouble(
            tiles -> Arrays.stream(tiles).mapToDouble(at -> pairs[at]).sum());
    for (List<int[]> round : Lists.partition(pieces, regions)) {
      List<int[]> heaviestFirst = round.stream().sorted(byPairs.reversed()).toList();
      divided.sort(byPairs);
      for (int at = 0; at < regions; at++) {
        divided.set(at, Ints.concat(divided.get(at), heaviestFirst.get(at)));
      }
    }
    return divided;
  }

  /**
   * Returns the positions of the shards that lie mostly in dense areas. Their ties must not draw
   * them together again, so they move only to even the load.
   */
  BitSet among(List<int[]> shards) {
    BitSet dense = new BitSet();
    for (int shard = 0; shard < shards.size(); shard++) {
      int[] tiles = shards.get(shard);
      int[] inside = Arrays.stream(tiles).filter(inPieces::get).toArray();
      dense.set(shard, 2 * graph.weight(inside) > graph.weight(tiles));
    }
    return dense;
  }

  private static List<int[]> cutIntoPieces(AffinityGraph graph, int regions) {
    double total = graph.totalWeight();
    int[] dense =
        heavyAreas(graph, denseTiles(graph), LEAST_AREA_WEIGHT * total / regions).stream()
            .toArray();
    int count = regions * (int) Math.round(graph.weight(dense) / total / PIECE_WEIGHT);
    return count == 0 || dense.length < count || graph.size() - dense.length < regions
        ? List.of()
        : new RStarSplit(graph).divide(dense, count);
  }

  private static BitSet denseTiles(AffinityGraph graph) {
    double[] density = new double[graph.size()];
    Arrays.setAll(density, tile -> graph.weight(tile) / graph.site(tile).area());
    int[] sparsestFirst = IntStream.range(0, graph.size()).toArray();
    IntArrays.stableSort(
        sparsestFirst, (left, right) -> Double.compare(density[left], density[right]));
    int quartile = 0;
    for (double left = graph.totalWeight() / 4; left > graph.weight(sparsestFirst[quartile]); ) {
      left -= graph.weight(sparsestFirst[quartile++]);
    }
    double least = DENSE * density[sparsestFirst[quartile]];
    BitSet dense = new BitSet();
    IntStream.range(0, graph.size())
        .filter(tile -> density[tile] > least && graph.isMovable(tile))
        .forEach(dense::set);
    return dense;
  }

  /** Returns the tiles of those connected areas of dense tiles that have at least this weight. */
  private static BitSet heavyAreas(AffinityGraph graph, BitSet dense, double leastWeight) {
    BitSet unvisited = (BitSet) dense.clone();
    BitSet heavy = new BitSet();
    for (int seed = unvisited.nextSetBit(0); seed >= 0; seed = unvisited.nextSetBit(seed)) {
      IntList area = IntArrayList.of(seed);
      unvisited.clear(seed);
      for (int next = 0; next < area.size(); next++) {
        for (int neighbour : graph.neighbours(area.getInt(next)).toIntArray()) {
          if (unvisited.get(neighbour)) {
            unvisited.clear(neighbour);
            area.add(neighbour);
          }
        }
      }
      if (graph.weight(area.toIntArray()) >= leastWeight) {
        area.intStream().forEach(heavy::set);
      }
    }
    return heavy;
  }

  /** Of the shapes that touch a piece, the part by weight that does not lie within one. */
  private static double cut(Layout layout, List<int[]> pieces, Sample rows) {
    int[] pieceOf = new int[layout.tiles().size()];
    Arrays.fill(pieceOf, -1);
    for (int piece = 0; piece < pieces.size(); piece++) {
      for (int tile : pieces.get(piece)) {
        pieceOf[tile] = piece;
      }
    }
    double touching = Double.MIN_NORMAL;
    double cut = 0;
    for (Sample.Shape shape : rows.shapes()) {
      int[] under =
          Arrays.stream(layout.touching(shape.box())).map(at -> pieceOf[at]).distinct().toArray();
      touching += Arrays.stream(under).anyMatch(piece -> piece >= 0) ? shape.weight() : 0;
      cut += under.length > 1 ? shape.weight() : 0;
    }
    return cut / touching;
  }
}
