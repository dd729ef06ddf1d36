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
    Box[] mine = blocks();
    Box[] theirs = other.blocks();
    for (int block = 0; block < mine.length; block++) {
      if (mine[block].intersects(other.box)) {
        for (int otherBlock = 0; otherBlock < theirs.length; otherBlock++) {
          if (mine[block].intersects(theirs[otherBlock])
              && crosses(block, other, otherBlock, theirs[otherBlock])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean crosses(int block, PreparedFragment other, int otherBlock, Box otherBounds) {
    for (int i = block * BLOCK_EDGES; i < blockEnd(block); i++) {
      if (EdgePredicates.near(xy, edges[i], otherBounds)) {
        Box edgeBox = EdgePredicates.box(xy, edges[i]);
        for (int j = otherBlock * BLOCK_EDGES; j < other.blockEnd(otherBlock); j++) {
          if (EdgePredicates.near(other.xy, other.edges[j], edgeBox)
              && EdgePredicates.meet(xy, edges[i], other.xy, other.edges[j])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private int blockEnd(int block) {
    return Math.min(edges.length, (block + 1) * BLOCK_EDGES);
  }

  private Box[] blocks() {
    Box[] boxes = blocks;
    if (boxes == null) {
      boxes = new Box[Math.ceilDiv(edges.length, BLOCK_EDGES)];
      for (int block = 0; block < boxes.length; block++) {
        boxes[block] = Box.ofVertices(xy, edges[block * BLOCK_EDGES], edges[blockEnd(block) - 1] + 2);
      }
      blocks = boxes;
    }
    return boxes;
  }

  }
