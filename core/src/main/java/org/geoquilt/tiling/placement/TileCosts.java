package org.geoquilt.tiling.placement;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * The cost model: how {@linkplain Tile#dearness dear} the rows of each tile are. That is estimated
 * from the pairs that they make. All tiles together weigh about as much as their rows.
 */
public final class TileCosts {
  private static final double LEAST_DEARNESS = 1.0 / 16;

  /** So that no worker has to store over three shares of rows for the tiles that it reads. */
  static final double LEAST_DEARNESS_TO_COPY = 0.5;

  private static final double MOST_DEARNESS = 256;

  /** What a pair costs, over the row that makes it. Fitted to measured weights, roughly. */
  private static final double PAIR_COST = 0.25;

  /**
   * Only this part of the work on {@link Overlaps} counts as weight. It keeps gain and loss from
   * undoing the {@link EquitableSplit}. More would make the regions' rows unequal, and draw their
   * borders through the heaps of shapes.
   */
  private static final double OF_OVERLAPS = 0.2;

  /** A shape on more tiles than this is a giant, whose box says little of what it covers. */
  private static final int LARGEST_SHAPE = 64;

  private TileCosts() {}

  /**
   * A row makes a pair with each shape that lies over it, so its cost grows with the <em>depth</em>
   * of its tile: how many times over the boxes of the shapes cover it.
   *
   * @param pairs the {@link Overlaps} of the rows
   */
  static Layout estimated(Layout layout, Sample rows, Sample pairs) {
    List<Tile> tiles = layout.tiles();
    double[] depths = new double[tiles.size()];
    for (Sample.Shape shape : rows.shapes()) {
      int[] touched = layout.touching(shape.box());
      for (int tile : touched.length <= LARGEST_SHAPE ? touched : new int[0]) {
        Box box = tiles.get(tile).cell().box();
        double covered = box.intersection(shape.box()).area() / box.area();
        depths[tile] += Double.isFinite(covered) ? shape.count() * covered : 0;
      }
    }
    giveSlicesTheMean(depths, tiles);
    double[] work = new double[depths.length];

    Arrays.setAll(work, tile -> tiles.get(tile).rowWeight() * (1 + PAIR_COST * depths[tile]));
    double[] byTile = pairs.weigh(layout.cells());
    double scale = Double.parseDouble(System.getProperty("pw","0.2")) * Arrays.stream(work).sum();
    Arrays.setAll(work, tile -> work[tile] + scale * byTile[tile]);
    return forCopying(towards(layout, work));
  }

  /**
   * Every shape over a hot coordinate touches all its slices, and so passes for a giant. Their
   * depth is therefore not known, and must not count as none.
   */
  private static void giveSlicesTheMean(double[] depths, List<Tile> tiles) {
    IntPredicate isSlice = tile -> tiles.get(tile).cell().level() > Grid.SPATIAL_LEVELS;
    double pairs = 0;
    double rows = 0;
    for (int tile : IntStream.range(0, depths.length).filter(isSlice.negate()).toArray()) {
      pairs += tiles.get(tile).rowWeight() * depths[tile];
      rows += tiles.get(tile).rowWeight();
    }
    double mean = rows > 0 ? pairs / rows : 0;
    IntStream.range(0, depths.length)
        .filter(tile -> isSlice.test(tile) && depths[tile] == 0)
        .forEach(tile -> depths[tile] = mean);
  }

  /** For a placement that copies rows, and so must mind the disks however few ask for them. */
  static Layout forCopying(Layout layout) {
    return new Layout(
        layout.tiles().stream()
            .map(
                tile ->
                    tile.dearness() < LEAST_DEARNESS_TO_COPY
                        ? tile.withDearness(LEAST_DEARNESS_TO_COPY)
                        : tile)
            .toList());
  }

  private static Layout towards(Layout layout, double[] work) {
    double scale = layout.rowWeight() / Arrays.stream(work).sum();
    return new Layout(
        IntStream.range(0, work.length)
            .mapToObj(tile -> towards(layout.tiles().get(tile), scale * work[tile]))
            .toList());
  }

  private static Tile towards(Tile tile, double weight) {
    double dearness = weight / tile.rowWeight();
    if (!Double.isFinite(dearness)) {
      return tile;
    }
    double wanted = Math.clamp(dearness, LEAST_DEARNESS, MOST_DEARNESS);
    return tile.withDearness(wanted);
  }
}
