package org.geoquilt.tiling.routing;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/** Cuts keys into runs of whole tiles. Runs along the Hilbert curve are compact. */
public final class TileRuns {
  private TileRuns() {}

  /**
   * Returns disjoint pieces that add up to the keys, one for each of the parts, and with weights in
   * about their proportions. A piece is empty where the tiles are too coarse.
   */
  public static List<KeyRanges> cut(Layout layout, KeyRanges keys, List<Double> parts) {
    List<Tile> tiles = layout.touching(keys);
    double unit =
        tiles.stream().mapToDouble(Tile::weight).sum()
            / parts.stream().mapToDouble(Double::doubleValue).sum();
    List<KeyRanges> pieces = new ArrayList<>();
    double wanted = 0;
    double given = 0;
    int next = 0;
    for (double part : parts) {
      boolean last = pieces.size() == parts.size() - 1;
      wanted += unit * part;
      int first = next;
      while (next < tiles.size() && (last || given + tiles.get(next).weight() / 2 <= wanted)) {
        given += tiles.get(next++).weight();
      }
      pieces.add(
          next == first
              ? KeyRanges.NONE
              : keys.intersection(
                  KeyRanges.of(
                      tiles.get(first).cell().firstKey(), tiles.get(next - 1).cell().endKey())));
    }
    return pieces;
  }
}
