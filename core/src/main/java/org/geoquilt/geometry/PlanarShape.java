package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.EdgeDistance.Verdict;

/** An {@link IndexedShape} on the plane: a packed R-tree of edges, searched by branch and bound. */
final class PlanarShape implements IndexedShape {
  private static final int LEAF_EDGES = 8;

  private final PreparedShape shape;

  /** Null for a whole shape. */
  private final PartialGiant giant;

  /** Four ordinates for each edge. */
  private final double[] ends;

  private final PackedRTree tree;

  private final Box bounds;
  private final double magnitude;

  PlanarShape(PreparedShape shape, PartialGiant giant) {
    this.shape = shape;
    this.giant = giant;
    int edges = 0;
    for (PreparedFragment fragment : shape.fragments()) {
      edges += fragment.edges.length;
    }
    ends = new double[4 * edges];
    int at = 0;
    for (PreparedFragment fragment : shape.fragments()) {
      for (int edge : fragment.edges) {
        System.arraycopy(fragment.xy, edge, ends, at, 4);
        at += 4;
      }
    }
    tree = treeOver(ends);
    bounds = boxOf(ends, 0, ends.length);
    magnitude = bounds.magnitude();
  }

  private static PackedRTree treeOver(double[] ends) {
    Box[] leaves = new Box[Math.ceilDiv(ends.length, 4 * LEAF_EDGES)];
    for (int leaf = 0, from = 0; leaf < leaves.length; leaf++, from += 4 * LEAF_EDGES) {
      leaves[leaf] = boxOf(ends, from, Math.min(ends.length, from + 4 * LEAF_EDGES));
    }
    return PackedRTree.over(leaves);
  }

  private static Box boxOf(double[] xy, int from, int to) {
    double minX = Double.POSITIVE_INFINITY;
    double minY = Double.POSITIVE_INFINITY;
    double maxX = Double.NEGATIVE_INFINITY;
    double maxY = Double.NEGATIVE_INFINITY;
    for (int at = from; at < to; at += 2) {
      minX = Math.min(minX, xy[at]);
      minY = Math.min(minY, xy[at + 1]);
      maxX = Math.max(maxX, xy[at]);
      maxY = Math.max(maxY, xy[at + 1]);
    }
    return new Box(minX, minY, maxX, maxY);
  }

  @Override
  public double gapToEdges(double x, double y, double limit) {
    double squared = new Walk(x, y, limit * limit, null).leastSquare();
    return squared < limit * limit ? Math.sqrt(squared) : limit;
  }

  /** A search for the edges nearest to a place. It works with the squares of gaps. */
  private final class Walk {
    /** At least the edges that are the nearest but for rounding; null if they are not wanted. */
    final IntArrayList nearest;

    private final double x;
    private final double y;
    private double least;

    /** Nothing farther matters. */
    private double limit;

    Walk(double x, double y, double limit, IntArrayList nearest) {
      this.x = x;
      this.y = y;
      this.limit = limit;
      this.nearest = nearest;
      least = limit;
    }

    double leastSquare() {
      under(tree.rootLevel(), 0);
      return least;
    }

    /** The nearest child goes first, and most often leaves nothing for the others. */
    private void under(int level, int node) {
      if (level == 0) {
        inLeaf(node);
        return;
      }
      int first = node * PackedRTree.FANOUT;
      int end = tree.childrenEnd(level, node);
      int nearestChild = -1;
      double nearestBox = Math.nextUp(limit);
      for (int child = first; child < end; child++) {
        double box = tree.squaredGap(level - 1, child, x, y);
        if (box < nearestBox) {
          nearestChild = child;
          nearestBox = box;
        }
      }
      if (nearestChild >= 0) {
        under(level - 1, nearestChild);
        for (int child = first; child < end; child++) {
          if (child != nearestChild && tree.squaredGap(level - 1, child, x, y) <= limit) {
            under(level - 1, child);
          }
        }
      }
    }

    private void inLeaf(int leaf) {
      for (int edge = 4 * LEAF_EDGES * leaf, end = leafEnd(leaf); edge < end; edge += 4) {
        double squared = EdgeDistance.squared(ends, edge, x, y);
        if (squared <= limit) {
          note(edge, squared);
        }
      }
    }

    private void note(int edge, double squared) {
      if (nearest == null) {
        least = squared;
        limit = squared;
        return;
      } else if (squared < least) {
        limit = butForRounding(squared, magnitude);
        if (least > limit) {
          nearest.clear();
        }
        least = squared;
      }
      nearest.add(edge);
    }
  }

  private int leafEnd(int leaf) {
    return Math.min(ends.length, 4 * LEAF_EDGES * (leaf + 1));
  }

  @Override
  public Side sideOf(double x, double y) {
    return shape.holds(x, y) ? Side.INSIDE : Side.OUTSIDE;
  }

  @Override
  public boolean isKnownIn(Box box) {
    return giant == null || giant.isKnownIn(box);
  }

  @Override
  public double distance(double x, double y, Metric metric) {
    return shape.holds(x, y) ? 0 : toEdges(x, y);
  }

  /** Exact arithmetic decides among the edges that are the nearest but for rounding. */
  private double toEdges(double x, double y) {
    Walk walk = new Walk(x, y, Double.POSITIVE_INFINITY, new IntArrayList(4));
    walk.leastSquare();
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < walk.nearest.size(); i++) {
      least = Math.min(least, RoundedDistance.toEdge(ends, walk.nearest.getInt(i), x, y));
    }
    return least;
  }

  /** Edges that do not cross are nearest at a vertex. The result is correctly rounded. */
  double distanceApart(PlanarShape other) {
    Approach approach = new Approach(other, Double.POSITIVE_INFINITY, 0);
    double least = Double.POSITIVE_INFINITY;
    for (Approach.Place place : approach.nearest) {
      least = Math.min(least, RoundedDistance.toEdge(place.edges, place.edge, place.x, place.y));
    }
    return least;
  }

  /** A search for the vertices of either of two shapes that are nearest to the other's edges. */
  private final class Approach {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Place(double[] edges, int edge, double x, double y) {}

    /** At least those that are the nearest but for rounding. */
    final List<Place> nearest = new ArrayList<>();

    /** The square of the least gap within the limit. */
    double least = Double.POSITIVE_INFINITY;

    private final double largest;
    private double limit;

    /** Searches no farther than one gap, and stops once it has found less than another. */
    Approach(PlanarShape other, double farthest, double enough) {
      largest = Math.max(magnitude, other.magnitude);
      limit = farthest * farthest;
      NearestLeaves.search(
          tree,
          other.tree,
          limit,
          (leaf, otherLeaf) -> {
            fromVertices(PlanarShape.this, leaf, other, otherLeaf);
            fromVertices(other, otherLeaf, PlanarShape.this, leaf);
            return least < enough * enough ? -1 : limit;
          });
    }

    private void fromVertices(PlanarShape own, int leaf, PlanarShape other, int otherLeaf) {
      double[] xy = own.ends;
      int first = 4 * LEAF_EDGES * leaf;
      for (int at = first, end = own.leafEnd(leaf); at < end; at += 2) {
        if ((at == first || xy[at] != xy[at - 2] || xy[at + 1] != xy[at - 1])
            && other.tree.squaredGap(0, otherLeaf, xy[at], xy[at + 1]) <= limit) {
          fromVertex(xy[at], xy[at + 1], other, otherLeaf);
        }
      }
    }

    private void fromVertex(double x, double y, PlanarShape other, int leaf) {
      for (int edge = 4 * LEAF_EDGES * leaf, end = other.leafEnd(leaf); edge < end; edge += 4) {
        double squared = EdgeDistance.squared(other.ends, edge, x, y);
        if (squared <= limit) {
          if (squared < least) {
            limit = Math.min(limit, butForRounding(squared, largest));
            if (least > limit) {
              nearest.clear();
            }
            least = squared;
          }
          nearest.add(new Place(other.ends, edge, x, y));
        }
      }
    }
  }

  /** Returns the greatest square of a gap that rounding could have made this one of. */
  private static double butForRounding(double squared, double magnitude) {
    double gap = Math.sqrt(squared);
    double far = gap + Metric.PLANE.error(gap, magnitude);
    return far * far;
  }

  @Override
  public double distance(IndexedShape other, Metric metric) {
    PlanarShape theirs = (PlanarShape) other;
    if (!Metric.PLANE.suits(bounds.union(theirs.bounds))) {
      return Double.NaN;
    }
    return shape.meets(theirs.shape) ? 0 : distanceApart(theirs);
  }

  @Override
  public Verdict compare(IndexedShape other, Metric metric, double distance) {
    PlanarShape theirs = (PlanarShape) other;
    Box around = bounds.union(theirs.bounds);
    double error = Metric.PLANE.error(distance, around);
    if (!(distance > error && Metric.PLANE.suits(around))) {
      return Verdict.TOO_CLOSE_TO_CALL;
    }
    double gap = Math.sqrt(new Approach(theirs, distance + error, distance - error).least);
    if (gap < distance - error || shape.meets(theirs.shape)) {
      return Verdict.NEARER;
    }
    return gap > distance + error ? Verdict.FARTHER : Verdict.TOO_CLOSE_TO_CALL;
  }

  @Override
  public long heapBytes() {
    return 256 + 9L * ends.length + shape.heapBytes();
  }
}
