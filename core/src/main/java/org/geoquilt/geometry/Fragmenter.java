package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
  private final List<Fragment> fragments = new ArrayList<>();

  private Fragmenter(Fragment whole, int edgesPerFragment) {
    this.whole = whole;
    this.xy = whole.coordinates();
    this.edgesPerFragment = edgesPerFragment;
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
    return Arrays.stream(edges)
        .filter(
            edge ->
                closed.contains(xy[edge], xy[edge + 1]) || EdgePredicates.touches(xy, edge, closed))
        .toArray();
  }

  private boolean separated(Cell parent, Cell child, int[] edges) {
    if (whole.dimension() < 2) {
      return false;
    }
    Box from = parent.box();
    Box to = child.box();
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
