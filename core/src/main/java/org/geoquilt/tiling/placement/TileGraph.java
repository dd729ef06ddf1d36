package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.AffinityGraph.Tie;
import org.geoquilt.tiling.sampling.Sample;

/** Builds the {@link AffinityGraph} whose nodes are the tiles of a layout, in their order. */
final class TileGraph {
  /** A shape on more tiles than this fits in no region, so it ties nothing. */
  private static final int LARGEST_TIE = 4 * TileSplitter.TILES_PER_WORKER;

  /**
   * The ties of plain borders, over those of sampled shapes. They stand for the shapes that the
   * sample missed, those that come later, and joins by distance.
   */
  private static final double BORDER_TIES = 2;

  /** Spread over all tiles, so that empty ones are shared out too. */
  private static final double NOMINAL_WEIGHT = 1e-4;

  private final Layout layout;
  private final int[] anchors;
  private final Box[] boxes;
  private final List<IntList> neighbours;
  private final List<Tie> ties = new ArrayList<>();

  private TileGraph(Layout layout, Sample sample, int regions) {
    this.layout = layout;
    anchors = HotCoordinates.anchors(layout, regions);
    int size = layout.tiles().size();
    boxes = new Box[size];
    Arrays.setAll(boxes, tile -> isInPlace(tile) ? boxOfRows(cell(tile), sample) : Box.EMPTY);
    neighbours = Stream.<IntList>generate(IntArrayList::new).limit(size).toList();
    Object2DoubleMap<IntList> borders = borders();
    for (IntList pair : borders.keySet()) {
      neighbours.get(pair.getInt(0)).add(pair.getInt(1));
      neighbours.get(pair.getInt(1)).add(pair.getInt(0));
    }
    tie(borders, BORDER_TIES / (1 + BORDER_TIES));
    tie(crossings(sample), 1 / (1 + BORDER_TIES));
  }

  static AffinityGraph of(Layout layout, Sample sample, int regions) {
    TileGraph graph = new TileGraph(layout, sample, regions);
    BitSet striped = StripedSlices.of(layout, regions);
    double nominal = Math.max(1, layout.weight()) * NOMINAL_WEIGHT / graph.size();
    List<AffinityGraph.Node> nodes = new ArrayList<>();
    for (Tile tile : layout.tiles()) {
      int at = nodes.size();
      long stripeKeys = striped.get(at) ? tile.cell().endKey() - tile.cell().firstKey() : 0;
      nodes.add(
          new AffinityGraph.Node(
              tile.weight() + nominal, graph.boxes[at], graph.cell(at).steps(), stripeKeys));
    }
    return new AffinityGraph(nodes, graph.neighbours, graph.ties);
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
      ties.add(new Tie(group.getKey().toIntArray(), weight));
    }
  }

  private int size() {
    return anchors.length;
  }

  /** Where the tile counts as lying. */
  private Cell cell(int tile) {
    return layout.tiles().get(anchors[tile]).cell();
  }
}
