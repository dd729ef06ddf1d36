package org.geoquilt.geometry;

import java.util.function.IntPredicate;

/**
 * A {@link Fragment} made ready for tests. It <em>witnesses</em> contact only: what it reports is
 * true of the whole shape, and it reports all the contact that happens inside its cell.
 */
public final class PreparedFragment {
  /** Consecutive edges under one box. */
  private static final int BLOCK_EDGES = 16;

  final double[] xy;
  final int[] edges;
  final boolean isArea;
  final boolean cornerInside;
  final double cornerX;
  final double cornerY;

  /** The points for which this fragment can say where they lie, less some that lie outside. */
  final Box box;

  private final Fragment fragment;

  /** Made on first use. Threads may race to do so, with equal results. */
  private volatile Box[] blocks;

  /**
   * Prepares a fragment.
   *
   * @param shapeBox the box of the whole shape
   */
  public PreparedFragment(Fragment fragment, Box shapeBox) {
    Box cell = fragment.cell().level() == 0 ? Box.EVERYWHERE : fragment.cell().box();
    this.fragment = fragment;
    xy = fragment.coordinates();
    edges = fragment.edges();
    isArea = fragment.dimension() == 2;
    cornerInside = fragment.cornerInside();
    cornerX = cell.minX();
    cornerY = cell.minY();
    box = cell.intersection(shapeBox);
  }

  public Fragment fragment() {
    return fragment;
  }

  /** Its cell, within the shape's box. */
  public Box box() {
    return box;
  }

  public Cell cell() {
    return fragment.cell();
  }

  int[] chainEnds() {
    return fragment.chainEnds();
  }

  /** True only if all of the window is in the interior. */
  boolean encloses(Box window) {
    return isArea
        && box.contains(window)
        && !isTouchedByEdge(window)
        && isInside(window.minX(), window.minY());
  }

  /** True only if the window has no point of the shape inside this fragment's cell. */
  boolean misses(Box window) {
    Box own = window.intersection(box);
    return own.isEmpty()
        || (!isTouchedByEdge(own) && !(isArea && isInside(own.minX(), own.minY())));
  }

  private boolean isTouchedByEdge(Box window) {
    return anyEdge(window, edge -> EdgePredicates.touches(xy, edge, window));
  }

  /** Whether the two witness a shared point. */
  boolean meets(PreparedFragment other) {
    return box.intersects(other.box)
        && (holdsVertexOf(other) || other.holdsVertexOf(this) || crosses(other));
  }

  /** If no edges meet, each chain is all inside or all outside: one vertex speaks for it. */
  boolean holdsVertexOf(PreparedFragment other) {
    if (!isArea) {
      return false;
    }
    int vertex = 0;
    for (int end : other.fragment.chainEnds()) {
      while (vertex < end && !box.contains(other.xy[2 * vertex], other.xy[2 * vertex + 1])) {
        vertex++;
      }
      if (vertex < end && isInside(other.xy[2 * vertex], other.xy[2 * vertex + 1])) {
        return true;
      }
      vertex = end;
    }
    return false;
  }

  /** For the nudged point; so a point of the boundary may go either way. */
  boolean isInside(double x, double y) {
    boolean inside = cornerInside;
    Box[] boxes = blocks();
    for (int block = 0; block < boxes.length; block++) {
      Box bounds = boxes[block];
      if ((bounds.minY() <= y && y <= bounds.maxY() && bounds.minX() <= x)
          || (bounds.minX() <= cornerX && cornerX <= bounds.maxX())) {
        for (int i = block * BLOCK_EDGES; i < blockEnd(block); i++) {
          inside ^= EdgePredicates.separates(xy, edges[i], cornerX, cornerY, x, y);
        }
      }
    }
    return inside;
  }

  /** Whether any edge whose box meets the window passes the test. */
  boolean anyEdge(Box window, IntPredicate test) {
    Box[] boxes = blocks();
    for (int block = 0; block < boxes.length; block++) {
      if (boxes[block].intersects(window)) {
        for (int i = block * BLOCK_EDGES; i < blockEnd(block); i++) {
          if (EdgePredicates.near(xy, edges[i], window) && test.test(edges[i])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  boolean crosses(PreparedFragment other) {
    return anyPair(other, 0, (edge, theirs) -> EdgePredicates.meet(xy, edge, other.xy, theirs));
  }

  /** A test of an edge of one fragment and an edge of another. */
  interface EdgePairTest {
    boolean test(int edge, int otherEdge);
  }

  /** Whether any two edges whose boxes are within a margin of each other pass the test. */
  boolean anyPair(PreparedFragment other, double margin, EdgePairTest test) {
    Box[] mine = blocks();
    Box[] theirs = other.blocks();
    for (int block = 0; block < mine.length; block++) {
      Box around = margin == 0 ? mine[block] : mine[block].widen(margin, margin);
      if (around.intersects(other.box)) {
        for (int otherBlock = 0; otherBlock < theirs.length; otherBlock++) {
          if (around.intersects(theirs[otherBlock])
              && anyPair(block, around, other, otherBlock, margin, test)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean anyPair(
      int block,
      Box around,
      PreparedFragment other,
      int otherBlock,
      double margin,
      EdgePairTest test) {
    int theirs = other.edgesNear(otherBlock, around);
    Box otherBounds = other.blocks()[otherBlock];
    int mine =
        theirs == 0
            ? 0
            : edgesNear(block, margin == 0 ? otherBounds : otherBounds.widen(margin, margin));
    for (; mine != 0; mine &= mine - 1) {
      int edge = edges[block * BLOCK_EDGES + Integer.numberOfTrailingZeros(mine)];
      Box edgeBox = EdgePredicates.box(xy, edge);
      Box near = margin == 0 ? edgeBox : edgeBox.widen(margin, margin);
      for (int left = theirs; left != 0; left &= left - 1) {
        int otherEdge = other.edges[otherBlock * BLOCK_EDGES + Integer.numberOfTrailingZeros(left)];
        if (EdgePredicates.near(other.xy, otherEdge, near) && test.test(edge, otherEdge)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns a bit for each edge of a block whose box meets the window. */
  private int edgesNear(int block, Box window) {
    int bits = 0;
    for (int i = blockEnd(block) - 1; i >= block * BLOCK_EDGES; i--) {
      bits = bits << 1 | (EdgePredicates.near(xy, edges[i], window) ? 1 : 0);
    }
    return bits;
  }

  private int blockEnd(int block) {
    return Math.min(edges.length, (block + 1) * BLOCK_EDGES);
  }

  private Box[] blocks() {
    Box[] boxes = blocks;
    if (boxes == null) {
      boxes = new Box[Math.ceilDiv(edges.length, BLOCK_EDGES)];
      for (int block = 0; block < boxes.length; block++) {
        boxes[block] =
            Box.ofVertices(xy, edges[block * BLOCK_EDGES], edges[blockEnd(block) - 1] + 2);
      }
      blocks = boxes;
    }
    return boxes;
  }
}
