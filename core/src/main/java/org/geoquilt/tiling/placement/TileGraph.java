package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sample;

/**
 * A weighted affinity graph, of tiles as placement sees them: each with a weight and a box, next to
 * others, and <em>tied</em> to others by shapes. Tiles are named by their position in the layout;
 * boxes are in the grid's steps.
 */
final class TileGraph {
  /** A shape on more tiles than this fits on no worker, so it ties nothing. */
  private static final int LARGEST_TIE = 2 * TileSplitter.TILES_PER_WORKER;

  /**
   * The ties of plain borders, over those of sampled shapes. They stand for the shapes that the
   * sample missed, those that come later, and joins by distance.
   */
  private static final double BORDER_TIES = 2;

  /** Spread over all tiles, so that empty ones are shared out too. */
  private static final double NOMINAL_WEIGHT = 1e-4;

  /** Tiles that had better be on one worker, and the work at stake. A mean tile's ties sum to 1. */
  private record Tie(int[] tiles, double weight) {}

  /** The tiles that gain and loss may not move. */
  final StripedSlices striped;

  private final Layout layout;
  private final int[] anchors;
  private final double[] weights;
  private final Box[] boxes;
  private final List<IntList> neighbours;
  private final List<Tie> ties = new ArrayList<>();
  private final List<List<Tie>> tiesByTile;

  TileGraph(Layout layout, Sample sample, int workers) {
    this.layout = layout;
    anchors = HotCoordinates.anchors(layout, workers);
    striped = new StripedSlices(layout, workers);
    int size = layout.tiles().size();
    double nominal = Math.max(1, layout.weight()) * NOMINAL_WEIGHT / size;
    weights = layout.tiles().stream().mapToDouble(tile -> tile.weight() + nominal).toArray();
    boxes = new Box[size];
    Arrays.setAll(boxes, tile -> isInPlace(tile) ? boxOfRows(cell(tile), sample) : Box.EMPTY);
    neighbours = Stream.<IntList>generate(IntArrayList::new).limit(size).toList();
    tiesByTile = Stream.<List<Tie>>generate(ArrayList::new).limit(size).toList();
    Object2DoubleMap<IntList> borders = borders();
    for (IntList pair : borders.keySet()) {
      neighbours.get(pair.getInt(0)).add(pair.getInt(1));
      neighbours.get(pair.getInt(1)).add(pair.getInt(0));
    }
    tie(borders, BORDER_TIES / (1 + BORDER_TIES));
    tie(crossings(sample), 1 / (1 + BORDER_TIES));
  }

  private static Box boxOfRows(Cell cell, Sample sample) {
    Box box = Box.EMPTY;
    int end = sample.firstFrom(cell.endKey());
    for (int entry = sample.firstFrom(cell.firstKey()); entry < end; entry++) {
      box = box.union(Cell.around(sample.keys()[entry], Grid.LEVELS).steps());
    }
    return box;
  }

  /** Pairs of tiles that touch, or of which one is the anchor of the other. */
  private Object2DoubleMap<IntList> borders() {
    Object2DoubleMap<IntList> borders = new Object2DoubleLinkedOpenHashMap<>();
    for (int tile = 0; tile < size(); tile++) {
      for (int other : isInPlace(tile) ? adjacent(tile) : new int[] {anchors[tile]}) {
        borders.put(IntList.of(Math.min(tile, other), Math.max(tile, other)), border(tile, other));
      }
    }
    return borders;
  }

  /**
   * The smaller of two tiles finds the other just beyond its edge; slices of one coordinate find
   * each other along the curve.
   */
  private int[] adjacent(int tile) {
    Box box = cell(tile).box();
    return LongStream.of(
            Grid.key(Math.nextDown(box.minX()), box.minY()),
            Grid.key(box.minX(), Math.nextDown(box.minY())),
            Grid.key(Math.nextUp(box.maxX()), box.minY()),
            Grid.key(box.minX(), Math.nextUp(box.maxY())),
            cell(tile).endKey())
        .mapToInt(layout::indexOf)
        .filter(other -> other != tile && isInPlace(other))
        .toArray();
  }

  private boolean isInPlace(int tile) {
    return anchors[tile] == tile;
  }

  /** The length of the border, but no more than the rows on either side extend. */
  private double border(int tile, int other) {
    double side = Math.min(cell(tile).steps().margin(), cell(other).steps().margin());
    return 1 + Math.min(side, Math.max(boxes[tile].margin(), boxes[other].margin()));
  }

  private Object2DoubleMap<IntList> crossings(Sample sample) {
    Object2DoubleMap<IntList> crossings = new Object2DoubleLinkedOpenHashMap<>();
    for (Sample.Shape shape : sample.shapes()) {
      int[] tiles = Arrays.stream(layout.touching(shape.box())).filter(this::isInPlace).toArray();
      if (tiles.length > 1 && tiles.length <= LARGEST_TIE) {
        crossings.mergeDouble(IntList.of(tiles), shape.weight(), Double::sum);
      }
    }
    return crossings;
  }

  private void tie(Object2DoubleMap<IntList> groups, double meanPerTile) {
    double total = 0;
    for (Object2DoubleMap.Entry<IntList> group : groups.object2DoubleEntrySet()) {
      total += group.getDoubleValue() * group.getKey().size();
    }
    for (Object2DoubleMap.Entry<IntList> group : groups.object2DoubleEntrySet()) {
      double weight = group.getDoubleValue() / total * size() * meanPerTile;
      Tie tie = new Tie(group.getKey().toIntArray(), weight);
      ties.add(tie);
      group.getKey().forEach((int tile) -> tiesByTile.get(tile).add(tie));
    }
  }

  int size() {
    return weights.length;
  }

  /** Where the tile counts as lying. */
  Cell cell(int tile) {
    return layout.tiles().get(anchors[tile]).cell();
  }

  /** Never zero. */
  double weight(int tile) {
    return weights[tile];
  }

  /** Of its rows alone, which is what storing it takes. */
  double rowWeight(int tile) {
    return weights[tile] / layout.tiles().get(tile).dearness();
  }

  double totalWeight() {
    return Arrays.stream(weights).sum();
  }

  /** Around the sampled rows of the tile; empty if there are none. */
  Box box(int tile) {
    return boxes[tile];
  }

  IntList neighbours(int tile) {
    return neighbours.get(tile);
  }

  /** For each worker, the work that the tile shares with other tiles whose reader it is. */
  Int2DoubleMap shared(int tile, int[] readers) {
    Int2DoubleOpenHashMap shared = new Int2DoubleOpenHashMap();
    IntList counted = new IntArrayList();
    for (Tie tie : tiesByTile.get(tile)) {
      counted.clear();
      for (int other : tie.tiles) {
        if (other != tile && !counted.contains(readers[other])) {
          counted.add(readers[other]);
          shared.addTo(readers[other], tie.weight);
        }
      }
    }
    return shared;
  }

  /** The fraction of all tied work that has more than one reader. */
  double cut(int[] readers) {
    double cut = 0;
    double total = Double.MIN_NORMAL;
    for (Tie tie : ties) {
      int first = readers[tie.tiles[0]];
      cut += Arrays.stream(tie.tiles).allMatch(tile -> readers[tile] == first) ? 0 : tie.weight;
      total += tie.weight;
    }
    return cut / total;
  }
}
