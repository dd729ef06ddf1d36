package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.storage.Segment;

/**
 * An inverted index of a {@link JoinIndexBlock}, for runtime filters: for each shape, a bitmap of
 * the groups of probes that it matches.
 */
public final class BlockSummary {
  /** The groups of rows in a block of points. */
  public static final int GROUPS = (1 << JoinIndex.POINT_BLOCK_SHIFT) / Segment.GROUP_ROWS;

  static final BlockSummary NONE = JoinIndexBlock.NONE.summarise();

  private final int[] shapes;
  private final int[] groups;

  /** From a bit for each group, by the row of the shape. */
  BlockSummary(Int2IntMap groupsOfShape) {
    shapes = groupsOfShape.keySet().intStream().sorted().toArray();
    groups = Arrays.stream(shapes).map(groupsOfShape::get).toArray();
  }

  /** A bit for each group in which some row matches a live shape. */
  public int byLive(LiveRows liveShapes) {
    int live = 0;
    for (int i = 0; i < shapes.length; i++) {
      live |= groups[i] & -liveShapes.bit(shapes[i]);
    }
    return live;
  }

  int bytes() {
    return 64 + 2 * Integer.BYTES * shapes.length;
  }
}
