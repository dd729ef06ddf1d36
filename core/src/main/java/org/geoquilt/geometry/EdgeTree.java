package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A packed R-tree over the edges of some fragments, searched by branch and bound. Searches work
 * with the squares of gaps. They multiply each difference in x by a <em>scale</em>, so that a
 * {@link LocalPlane} can stand for the globe. Immutable.
 */
final class EdgeTree {
  private static final int LEAF_EDGES = 8;

  /** The low bits of a sort key hold a child's position among its siblings. */
  private static final long POSITION = PackedRTree.FANOUT - 1;

  /** In degrees. The arcs of shorter edges stray by centimetres, so no search tells those apart. */
  private static final double SHORT_EDGE = 0.01;

  final Box bounds;

  /** A leaf is a run of one chain, given by its coordinates and its first and last vertex. */
  private final double[][] coordinates;

  private final int[] firsts;
  private final int[] lasts;
  private final PackedRTree tree;

  /** For each node of each level, at least the length of its longest edge. Made on first use. */
  private volatile float[][] longest;

  EdgeTree(List<PreparedFragment> fragments) {
    List<double[]> arrays = new ArrayList<>();
    IntArrayList from = new IntArrayList();
    IntArrayList to = new IntArrayList();
    for (PreparedFragment fragment : fragments) {
      int start = 0;
      for (int end : fragment.chainEnds()) {
        for (int vertex = start; vertex < end - 1; vertex += LEAF_EDGES) {
          arrays.add(fragment.xy);
          from.add(2 * vertex);
          to.add(2 * Math.min(end - 1, vertex + LEAF_EDGES));
        }
        start = end;
      }
    }
    coordinates = arrays.toArray(double[][]::new);
    firsts = from.toIntArray();
    lasts = to.toIntArray();
    Box[] leaves = new Box[firsts.length];
    Box all = Box.EMPTY;
    for (int leaf = 0; leaf < leaves.length; leaf++) {
      leaves[leaf] = Box.ofVertices(coordinates[leaf], firsts[leaf], lasts[leaf]);
      all = all.union(leaves[leaf]);
    }
    bounds = all;
    tree = PackedRTree.over(leaves);
  }

  /**
   * Returns the gap from a place to the nearest edge, or the limit if that is less. A gap of less
   * than {@code enough} may stand for a smaller one.
   */
  double gap(double x, double y, double scale, double enough, double limit) {
    Walk walk = new Walk(x, y, scale, enough, limit * limit, null);
    walk.run();
    return walk.least < limit * limit ? Math.sqrt(walk.least) : limit;
  }

  /** Returns the same for the vertices of either tree and the edges of the other. */
  double gap(EdgeTree other, double scale, double enough, double limit) {
    double least = new Approach(other, scale, enough, limit * limit, null).least;
    return least < limit * limit ? Math.sqrt(least) : limit;
  }

  /** Returns the correctly rounded distance to the nearest edge. */
  double distance(double x, double y) {
    Nearest nearest = new Nearest(bounds.magnitude());
    new Walk(x, y, 1, 0, Double.POSITIVE_INFINITY, nearest).run();
    return nearest.distance();
  }

  /** Edges that do not cross are nearest at a vertex. The result is correctly rounded. */
  double distanceApart(EdgeTree other) {
    Nearest nearest = new Nearest(bounds.union(other.bounds).magnitude());
    var _ = new Approach(other, 1, 0, Double.POSITIVE_INFINITY, nearest);
    return nearest.distance();
  }

  /** Returns at least the length of every edge whose box meets a window. */
  double longestEdgeIn(Box window) {
    longest = longest == null ? measureEdges() : longest;
    return firsts.length == 0 ? 0 : longestUnder(tree.rootLevel(), 0, window, 0);
  }

  private double longestUnder(int level, int node, Box window, double known) {
    if (longest[level][node] <= known || !tree.box(level, node).intersects(window)) {
      return known;
    } else if (level == 0 || longest[level][node] < SHORT_EDGE) {
      return longest[level][node];
    }
    double greatest = known;
    for (int child = node * PackedRTree.FANOUT; child < tree.childrenEnd(level, node); child++) {
      greatest = longestUnder(level - 1, child, window, greatest);
    }
    return greatest;
  }

  private float[][] measureEdges() {
    float[][] lengths = new float[tree.rootLevel() + 1][];
    Arrays.setAll(lengths, level -> new float[tree.level(level).length / 4]);
    for (int leaf = 0; leaf < firsts.length; leaf++) {
      double[] xy = coordinates[leaf];
      double most = 0;
      for (int at = firsts[leaf]; at < lasts[leaf]; at += 2) {
        most = Math.max(most, Math.abs(xy[at + 2] - xy[at]) + Math.abs(xy[at + 3] - xy[at + 1]));
      }
      float length = most == 0 ? 0 : Math.nextUp((float) most);
      for (int level = 0, node = leaf;
          level < lengths.length;
          level++, node /= PackedRTree.FANOUT) {
        lengths[level][node] = Math.max(lengths[level][node], length);
      }
    }
    return lengths;
  }

  /** The loop has no branch on the data, and calls nothing that would need a checkpoint. */
  private double leastSquare(int leaf, double x, double y, double scale) {
    double[] xy = coordinates[leaf];
    int last = lasts[leaf];
    double fromX = (xy[firsts[leaf]] - x) * scale;
    double fromY = xy[firsts[leaf] + 1] - y;
    // Numbers that are not negative are in the order of their bits.
    long least = Long.MAX_VALUE;
    for (int at = firsts[leaf] + 2; at <= last; at += 2) {
      double toX = (xy[at] - x) * scale;
      double toY = xy[at + 1] - y;
      double square = squareFromOrigin(fromX, fromY, toX - fromX, toY - fromY);
      least = Math.min(least, Double.doubleToRawLongBits(square) & Long.MAX_VALUE);
      fromX = toX;
      fromY = toY;
    }
    return Double.longBitsToDouble(least);
  }

  private static double squareFromOrigin(double x, double y, double alongX, double alongY) {
    double length = alongX * alongX + alongY * alongY + Double.MIN_VALUE;
    double share = Math.max(0, Math.min(1, -(x * alongX + y * alongY) / length));
    double footX = x + share * alongX;
    double footY = y + share * alongY;
    return footX * footX + footY * footY;
  }

  /** The leaves and places that are the nearest but for rounding, for exact arithmetic to judge. */
  private static final class Nearest {
    private record Pair(EdgeTree edges, int leaf, double x, double y) {}

    private final List<Pair> pairs = new ArrayList<>(2);
    private final double magnitude;
    private double least = Double.POSITIVE_INFINITY;
    private double limit = Double.POSITIVE_INFINITY;

    Nearest(double magnitude) {
      this.magnitude = magnitude;
    }

    /** Returns the greatest square that rounding could have made the least one of. */
    double note(EdgeTree edges, int leaf, double x, double y, double square) {
      if (square < least) {
        double gap = Math.sqrt(square);
        double far = gap + Metric.PLANE.error(gap, magnitude);
        limit = far * far;
        if (least > limit) {
          pairs.clear();
        }
        least = square;
      }
      pairs.add(new Pair(edges, leaf, x, y));
      return limit;
    }

    double distance() {
      double distance = Double.POSITIVE_INFINITY;
      for (Pair pair : pairs) {
        double[] xy = pair.edges.coordinates[pair.leaf];
        for (int at = pair.edges.firsts[pair.leaf]; at < pair.edges.lasts[pair.leaf]; at += 2) {
          if (EdgeDistance.squared(xy, at, pair.x, pair.y) <= limit) {
            distance = Math.min(distance, RoundedDistance.toEdge(xy, at, pair.x, pair.y));
          }
        }
      }
      return distance;
    }
  }

  /** What a search has found so far. */
  private abstract static class Search {
    final double scale;
    double least = Double.POSITIVE_INFINITY;

    /** Nothing farther matters. It is negative once the search has ended. */
    double limit;

    private final double enough;

    /** Null unless the exact distance is wanted. */
    private final Nearest nearest;

    Search(double scale, double enough, double limit, Nearest nearest) {
      this.scale = scale;
      this.enough = enough > 0 ? enough * enough : 0;
      this.limit = limit;
      this.nearest = nearest;
    }

    final void measure(EdgeTree edges, int leaf, double x, double y) {
      double square = edges.leastSquare(leaf, x, y, scale);
      if (square <= limit) {
        least = Math.min(least, square);
        if (nearest != null) {
          limit = nearest.note(edges, leaf, x, y, square);
        } else {
          limit = square < enough ? -1 : square;
        }
      }
    }
  }

  /** A search for the edges that are nearest to a place. */
  private final class Walk extends Search {
    private final double x;
    private final double y;

    Walk(double x, double y, double scale, double enough, double limit, Nearest nearest) {
      super(scale, enough, limit, nearest);
      this.x = x;
      this.y = y;
    }

    void run() {
      if (firsts.length > 0 && tree.squaredGap(tree.rootLevel(), 0, x, y, scale) <= limit) {
        under(tree.rootLevel(), 0);
      }
    }

    /** A sorting network puts the nearest child first, which most often rules out the others. */
    private void under(int level, int node) {
      if (level == 0) {
        measure(EdgeTree.this, node, x, y);
        return;
      }
      int first = node * PackedRTree.FANOUT;
      int end = tree.childrenEnd(level, node);
      long a = key(level - 1, first, end);
      long b = key(level - 1, first + 1, end);
      long c = key(level - 1, first + 2, end);
      long d = key(level - 1, first + 3, end);
      long greaterLow = Math.max(Math.min(a, b), Math.min(c, d));
      long lesserHigh = Math.min(Math.max(a, b), Math.max(c, d));
      long next = Math.min(Math.min(a, b), Math.min(c, d));
      long second = Math.min(greaterLow, lesserHigh);
      long third = Math.max(greaterLow, lesserHigh);
      long fourth = Math.max(Math.max(a, b), Math.max(c, d));
      while (Double.longBitsToDouble(next & ~POSITION) <= limit) {
        under(level - 1, first + (int) (next & POSITION));
        next = second;
        second = third;
        third = fourth;
        fourth = Long.MAX_VALUE;
      }
    }

    /** The greatest key has the bits of a NaN, which is within no limit. */
    private long key(int level, int node, int end) {
      if (node >= end) {
        return Long.MAX_VALUE;
      }
      long bits = Double.doubleToRawLongBits(tree.squaredGap(level, node, x, y, scale));
      return (bits & Long.MAX_VALUE & ~POSITION) | (node & POSITION);
    }
  }

  /** A search for the vertices of either of two trees that are nearest to the other's edges. */
  private final class Approach extends Search {
    Approach(EdgeTree other, double scale, double enough, double farthest, Nearest nearest) {
      super(scale, enough, farthest, nearest);
      if (firsts.length > 0 && other.firsts.length > 0) {
        NearestLeaves.search(
            tree,
            other.tree,
            scale,
            farthest,
            (leaf, otherLeaf) -> {
              fromVertices(EdgeTree.this, leaf, other, otherLeaf);
              fromVertices(other, otherLeaf, EdgeTree.this, leaf);
              return limit;
            });
      }
    }

    private void fromVertices(EdgeTree own, int leaf, EdgeTree other, int otherLeaf) {
      double[] xy = own.coordinates[leaf];
      for (int at = own.firsts[leaf]; at <= own.lasts[leaf] && limit >= 0; at += 2) {
        if (other.tree.squaredGap(0, otherLeaf, xy[at], xy[at + 1], scale) <= limit) {
          measure(other, otherLeaf, xy[at], xy[at + 1]);
        }
      }
    }
  }
}
