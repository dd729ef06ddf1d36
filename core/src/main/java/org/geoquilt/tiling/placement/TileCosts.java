package org.geoquilt.tiling.placement;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.tiling.Knobs;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * The cost model: how {@linkplain Tile#dearness dear} the rows of each tile are. At first that is
 * estimated from the pairs that they make, and later it follows what queries spend on them. Either
 * way all tiles together weigh about as much as their rows.
 */
public final class TileCosts {
  /** So the tiles that a worker reads have no more rows than about four workers' shares. */
  private static final double LEAST_DEARNESS = 0.25;

  private static final double MOST_DEARNESS = 256;

  /** How far a weight goes towards a new measurement. */
  private static final double GAIN = 0.75;

  /** A shape on more tiles than this is a giant, whose box says little of what it covers. */
  private static final int LARGEST_SHAPE = 64;

  private TileCosts() {}

  /**
   * A row makes a pair with each shape that lies over it, so its cost grows with the <em>depth</em>
   * of its tile: how many times over the boxes of the shapes cover it.
   */
  static Layout estimated(Layout layout, Sample rows) {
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
    double[] work = new double[depths.length];
    double pair = Knobs.get("pair", 0.25);
    Arrays.setAll(work, tile -> tiles.get(tile).rowWeight() * (1 + pair * depths[tile]));
    return towards(layout, work, 1);
  }

  /** The same tiles on the same workers, weighed mostly by the work that was measured on them. */
  public static Layout measured(Layout layout, Sample work) {
    return towards(layout, work.weigh(layout.cells()), GAIN);
  }

  private static Layout towards(Layout layout, double[] work, double gain) {
    double scale = layout.rowWeight() / Arrays.stream(work).sum();
    return new Layout(
        IntStream.range(0, work.length)
            .mapToObj(tile -> towards(layout.tiles().get(tile), scale * work[tile], gain))
            .toList());
  }

  private static Tile towards(Tile tile, double weight, double gain) {
    double dearness = weight / tile.rowWeight();
    if (!Double.isFinite(dearness)) {
      return tile;
    }
    double wanted = Math.clamp(dearness, LEAST_DEARNESS, MOST_DEARNESS);
    return tile.withDearness(gain * wanted + (1 - gain) * tile.dearness());
  }
}
