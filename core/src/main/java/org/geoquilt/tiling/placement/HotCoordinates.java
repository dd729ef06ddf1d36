package org.geoquilt.tiling.placement;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Skew handling: thins out the slices of a hot coordinate among the tiles around it. Its rows all
 * have the same matches, perhaps none and perhaps many, so their weight is a poor guess at their
 * work, and no region should have much of it. Each slice gets an <em>anchor</em>, an ordinary tile,
 * and is placed as if it lay there.
 */
final class HotCoordinates {
  /** A coordinate is hot above this part of a region's share. */
  private static final double HOT = 1.0 / 6;

  /**
   * Its slices are spread among this many times their weight of other tiles, if there is so much.
   */
  private static final double DILUTION = 3;

  /** The positions of one coordinate's slices, and their weight. */
  record Slices(int first, int end, double weight) {}

  private HotCoordinates() {}

  /** For each tile its anchor, which for most is itself. */
  static int[] anchors(Layout layout, int regions) {
    List<Tile> tiles = layout.tiles();
    List<Slices> hot = hot(layout, HOT * layout.weight() / regions);
    double[] ordinaryUpTo = tiles.stream().mapToDouble(Tile::weight).toArray();
    hot.forEach(slices -> Arrays.fill(ordinaryUpTo, slices.first, slices.end, 0));
    for (int tile = 1; tile < ordinaryUpTo.length; tile++) {
      ordinaryUpTo[tile] += ordinaryUpTo[tile - 1];
    }
    double ordinary = ordinaryUpTo[ordinaryUpTo.length - 1];
    int[] anchors = IntStream.range(0, tiles.size()).toArray();
    for (Slices slices : ordinary > 0 ? hot : List.<Slices>of()) {
      double span = Math.min(ordinary, DILUTION * slices.weight);
      double reached = Math.clamp(ordinaryUpTo[slices.first] - span / 2, 0, ordinary - span);
      int anchor = 0;
      for (int slice = slices.first; slice < slices.end; slice++) {
        while (ordinaryUpTo[anchor] <= reached && ordinaryUpTo[anchor] < ordinary) {
          anchor++;
        }
        anchors[slice] = anchor;
        reached += span * tiles.get(slice).weight() / slices.weight;
      }
    }
    return anchors;
  }

  static List<Slices> hot(Layout layout, double leastWeight) {
    return layout.cells().stream()
        .filter(cell -> cell.level() > Grid.SPATIAL_LEVELS)
        .map(cell -> Cell.around(cell.firstKey(), Grid.SPATIAL_LEVELS))
        .distinct()
        .map(coordinate -> slices(layout, coordinate))
        .filter(slices -> slices.weight > leastWeight)
        .toList();
  }

  private static Slices slices(Layout layout, Cell coordinate) {
    List<Tile> tiles = layout.touching(KeyRanges.of(coordinate));
    int first = layout.indexOf(coordinate.firstKey());
    return new Slices(first, first + tiles.size(), tiles.stream().mapToDouble(Tile::weight).sum());
  }
}
