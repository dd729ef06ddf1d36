package org.geoquilt.tiling.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Recursive splitting: cuts the keys into tiles by weight. It starts from the root each time, so
 * the same function splits what has grown and merges what has shrunk. Neither rewrites any row.
 */
final class TileSplitter {
  /** A tile splits above this fraction of a worker's share. */
  static final int TILES_PER_WORKER = 32;

  /** Lighter tiles than this, in points, are not worth their place in the catalog. */
  static final double LEAST_TILE_WEIGHT = 64;

  /** Every worker holds the layout, so beyond this many tiles each must have a greater weight. */
  private static final int CROWDED_TILES = 4096;

  private static final double CROWDED_TILE_WEIGHT = 2048;

  /** Enough for every worker to have some, however little data there is. */
  private static final int LEAST_TILES_PER_WORKER = 4;

  /** Tiles of different shards merge only this far below the limit, since their rows must move. */
  private static final double COSTLY_MERGE = 0.25;

  private static final Box WORLD = new Box(-180, -90, 180, 90);

  /**
   * A tile so far.
   *
   * @param divisible its weight, or zero if the sample knows only one key in it
   */
  private record Leaf(Cell cell, double divisible, boolean nearData) {}

  private final Sample sample;
  private final double[] weightBefore;
  private final Box extent;

  private TileSplitter(Sample sample) {
    this.sample = sample;
    weightBefore = new double[sample.keys().length + 1];
    Box seen = Box.EMPTY;
    for (int entry = 0; entry < sample.keys().length; entry++) {
      weightBefore[entry + 1] = weightBefore[entry] + sample.weights()[entry];
      seen = seen.union(Cell.around(sample.keys()[entry], Grid.LEVELS).box());
    }
    extent = sample.shapes().stream().map(Sample.Shape::box).reduce(seen, Box::union);
  }

  /** The weight above which a tile splits. */
  static double limit(double total, int workers, int minTiles) {
    double crowded = Math.min(CROWDED_TILE_WEIGHT, total / CROWDED_TILES);
    double balanced =
        Math.max(Math.max(LEAST_TILE_WEIGHT, crowded), total / workers / TILES_PER_WORKER);
    return Math.min(balanced, total / Math.max(1, minTiles));
  }

  /**
   * The new tiles with their weights, in the shards and on the workers that have their first keys
   * now.
   */
  static Layout cut(Layout current, Sample rows, int workers, int minTiles) {
    return cut(current, rows, workers, minTiles, _ -> false);
  }

  /** The same, but tiles on different workers never merge, so no row has to move. */
  static Layout cutInPlace(Layout current, Sample rows, int workers, int minTiles) {
    return cut(
        current,
        rows,
        workers,
        minTiles,
        cell -> current.replicaSets(KeyRanges.of(cell)).size() > 1);
  }

  private static Layout cut(
      Layout current, Sample rows, int workers, int minTiles, Predicate<Cell> mustSplit) {
    Sample sample = current.workOf(rows);
    double limit = limit(sample.weight(), workers, minTiles);
    int leastTiles = Math.max(minTiles, workers * LEAST_TILES_PER_WORKER);
    List<Cell> cells = new TileSplitter(sample).cells(current, limit, leastTiles, mustSplit);
    return weighed(cells, current, rows);
  }

  /** The same, but it only splits, so no key changes its shard or its workers. */
  static Layout refined(Layout current, Sample rows, int workers, int minTiles) {
    Sample sample = current.workOf(rows);
    TileSplitter splitter = new TileSplitter(sample);
    double limit = limit(sample.weight(), workers, minTiles);
    List<Cell> cells = new ArrayList<>();
    current.cells().forEach(cell -> splitter.split(cell, limit, cells));
    return weighed(cells, current, rows);
  }

  private void split(Cell cell, double limit, List<Cell> leaves) {
    if (leaf(cell).divisible > limit && cell.level() < Grid.LEVELS) {
      cell.children().forEach(child -> split(child, limit, leaves));
    } else {
      leaves.add(cell);
    }
  }

  private static Layout weighed(List<Cell> cells, Layout current, Sample rows) {
    double[] work = current.workOf(rows).weigh(cells);
    double[] rowWeights = rows.weigh(cells);
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell : cells) {
      Tile former = current.tiles().get(current.indexOf(cell.firstKey()));
      double weight = work[tiles.size()];
      double dearness = weight > 0 ? weight / rowWeights[tiles.size()] : former.dearness();
      tiles.add(new Tile(cell, weight, dearness, former.shard(), former.replicas()));
    }
    return new Layout(tiles);
  }

  private List<Cell> cells(
      Layout current, double limit, int leastTiles, Predicate<Cell> mustSplit) {
    PriorityQueue<Leaf> leaves =
        new PriorityQueue<>(
            Comparator.comparingDouble((Leaf leaf) -> -leaf.divisible)
                .thenComparing(leaf -> !leaf.nearData)
                .thenComparingInt(leaf -> leaf.cell.level())
                .thenComparingLong(leaf -> leaf.cell.firstKey()));
    List<Cell> finished = new ArrayList<>();
    leaves.add(leaf(Cell.ROOT));
    while (!leaves.isEmpty()) {
      Leaf leaf = leaves.remove();
      boolean splits =
          leaf.divisible > limit
              || finished.size() + leaves.size() + 1 < leastTiles
              || (leaf.divisible > COSTLY_MERGE * limit && scattered(current, leaf.cell))
              || mustSplit.test(leaf.cell);
      if (splits && leaf.cell.level() < Grid.LEVELS) {
        leaf.cell.children().forEach(child -> leaves.add(leaf(child)));
      } else {
        finished.add(leaf.cell);
      }
    }
    finished.sort(Comparator.comparingLong(Cell::firstKey));
    return finished;
  }

  private Leaf leaf(Cell cell) {
    int first = sample.firstFrom(cell.firstKey());
    int end = sample.firstFrom(cell.endKey());
    double divisible = sample.divides(cell) ? weightBefore[end] - weightBefore[first] : 0;
    return new Leaf(cell, divisible, cell.box().intersects(extent.isEmpty() ? WORLD : extent));
  }

  private static boolean scattered(Layout current, Cell cell) {
    List<Tile> inside = current.touching(KeyRanges.of(cell));
    Tile first = inside.getFirst();
    return inside.stream()
        .anyMatch(
            tile ->
                tile.shard() != first.shard() || !first.replicas().containsAll(tile.replicas()));
  }
}
