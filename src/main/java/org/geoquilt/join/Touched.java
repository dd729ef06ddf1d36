package org.geoquilt.join;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;

/** A block of {@link Contacts} seen from its shapes: which groups of its rows each one touches. */
final class Touched {
  /** The groups of rows in a block of points. */
  static final int GROUPS = (1 << JoinIndex.POINT_BLOCK_SHIFT) / PieceScan.GROUP_ROWS;

  static final Touched NONE = Contacts.NONE.touched();

  private final int[] shapes;
  private final int[] groups;

  /** From a bit for each group, by the row of the shape. */
  Touched(Int2IntMap groupsOfShape) {
    shapes = groupsOfShape.keySet().intStream().sorted().toArray();
    groups = Arrays.stream(shapes).map(groupsOfShape::get).toArray();
  }

  /** A bit for each group in which some row touches a live shape. */
  int byLive(SegmentLayer layer) {
    int live = 0;
    for (int i = 0; i < shapes.length; i++) {
      live |= groups[i] & -layer.liveBit(shapes[i]);
    }
    return live;
  }

  int bytes() {
    return 64 + 2 * Integer.BYTES * shapes.length;
  }
}
