package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Envelope;

/**
 * Quadtree decomposition, as in S2's shape index: cuts a giant into {@link Fragment}s on a quadtree
 * of its own, which is fine where its edges are dense. No vertex is ever made, so the fragments
 * decide every predicate as the whole does.
 *
 * <p>Laws: the cells are disjoint, and every point of the giant lies in one of them.
 */
public final class Fragmenter {
  /** Edges that a join must look at in one cell; each cut also repeats the edges that cross it. */
  public static final int EDGES_PER_FRAGMENT = 128;

  /**
   * Long edges side by side would be repeated without end, so cutting stops at this many copies.
   */
  private static final double MOST_COPIES = 1.5;

  private final Fragment whole;
  private final double[] xy;
  private final int edgesPerFragment;

  /** Most cells near the root hold all of this box or none, and need no look at each edge. */
  private final Box bounds;

  private final List<Fragment> fragments = new ArrayList<>();

  private Fragmenter(Fragment whole, int edgesPerFragment) {
    this.whole = whole;
    this.xy = whole.coordinates();
    this.edgesPerFragment = edgesPerFragment;

    Envelope all = new Envelope();
    for (int at = 0; at < xy.length; at += 2) {
      all.expandToInclude(xy[at], xy[at + 1]);
    }
    bounds = new Box(all.getMinX(), all.getMinY(), all.getMaxX(), all.getMaxY());
  }

  /** The fragments, in key order, of what {@link EdgeChains} made. */
  public static List<Fragment> cut(Fragment whole, int edgesPerFragment) {
    Fragmenter cutter = new Fragmenter(whole, edgesPerFragment);
    cutter.cut(Cell.ROOT, whole.edges(), false, 1);
    return cutter.fragments;
  }

  /**
   * @param copies how many times over the cuts above this cell have repeated its edges
   */
  private void cut(Cell cell, int[] edges, boolean cornerInside, double copies) {
    if (edges.length == 0 && !cornerInside) {
      return;
    }
    if (edges.length > edgesPerFragment && cell.level() < Grid.SPATIAL_LEVELS) {
      List<Cell> children = cell.children();
      List<int[]> shares = children.stream().map(child -> touching(child, edges)).toList();
      double after = copies * shares.stream().mapToLong(share -> share.length).sum() / edges.length;
      if (after <= MOST_COPIES) {
        for (int quarter = 0; quarter < children.size(); quarter++) {
          Cell child = children.get(quarter);
          cut(child, shares.get(quarter), cornerInside != separated(cell, child, edges), after);
        }
        return;
      }
    }
    fragments.add(fragment(cell, edges, cornerInside));
  }

  /** The cell is closed here, since two edges may cross between its last double and its edge. */
  private int[] touching(Cell cell, int[] edges) {
    Box box = cell.box();
    Box closed = new Box(box.minX(), box.minY(), Math.nextUp(box.maxX()), Math.nextUp(box.maxY()));
    if (closed.contains(bounds)) {
      return edges;
    }
    IntArrayList found = new IntArrayList();
    if (closed.intersects(bounds)) {
      for (int edge : edges) {
        if (closed.contains(xy[edge], xy[edge + 1])
            || (!isBeside(edge, closed) && EdgePredicates.touches(xy, edge, closed))) {
          found.add(edge);
        }
      }
    }
    return found.toIntArray();
  }

  /** Whether both ends of the edge lie beyond one side of the box, as most do. */
  private boolean isBeside(int edge, Box box) {
    return (xy[edge] < box.minX() && xy[edge + 2] < box.minX())
        || (xy[edge] > box.maxX() && xy[edge + 2] > box.maxX())
        || (xy[edge + 1] < box.minY() && xy[edge + 3] < box.minY())
        || (xy[edge + 1] > box.maxY() && xy[edge + 3] > box.maxY());
  }

  private boolean separated(Cell parent, Cell child, int[] edges) {
    if (whole.dimension() < 2) {
      return false;
    }
    Box from = parent.box();
    Box to = child.box();
    boolean mayCrossUpwards =
        from.minY() != to.minY() && bounds.minX() <= from.minX() && from.minX() < bounds.maxX();
    boolean mayCrossSideways =
        from.minX() != to.minX() && bounds.minY() <= to.minY() && to.minY() < bounds.maxY();
    if (!mayCrossUpwards && !mayCrossSideways) {
      return false;
    }
    boolean separated = false;
    for (int edge : edges) {
      separated ^=
          EdgePredicates.separates(xy, edge, from.minX(), from.minY(), to.minX(), to.minY());
    }
    return separated;
  }

  private Fragment fragment(Cell cell, int[] edges, boolean cornerInside) {
    EdgeChains chains = new EdgeChains(edges.length + 1);
    for (int i = 0; i < edges.length; i++) {
      int edge = edges[i];
      if (i == 0 || edges[i - 1] + 2 != edge) {
        chains.endChain();
        chains.addVertex(xy[edge], xy[edge + 1]);
      }
      chains.addVertex(xy[edge + 2], xy[edge + 3]);
    }
    chains.endChain();
    return chains.toFragment(cell, whole.dimension(), cornerInside);
  }
}
