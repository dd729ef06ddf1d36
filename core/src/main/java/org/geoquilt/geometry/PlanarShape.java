package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.geoquilt.geometry.EdgeDistance.Verdict;

/** An {@link IndexedShape} on the plane: a packed R-tree of edges, searched by branch and bound. */
final class PlanarShape implements IndexedShape {
  private static final int LEAF_EDGES = 8;

  private final PreparedShape shape;

  /** Null for a whole shape. */
  private final PartialGiant giant;

  /** Four ordinates for each edge. */
  private final double[] ends;

  /** Null if the edges fit in one leaf. */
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
    tree = edges <= LEAF_EDGES ? null : treeOver(ends);
    bounds = tree == null ? boxOf(ends, 0, ends.length) : tree.bounds();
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
    Box box = Box.EMPTY;
    for (int at = from; at < to; at += 2) {
      box = box.union(new Box(xy[at], xy[at + 1], xy[at], xy[at + 1]));
    }
    return box;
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
      under(tree == null ? 0 : tree.rootLevel(), 0);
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
        double gap = Math.sqrt(squared);
        double far = gap + Metric.PLANE.error(gap, magnitude);
        limit = far * far;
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
    return shape.holds(x, y) ? 0 : toEdges(x, y, Double.POSITIVE_INFINITY);
  }

  /** Exact arithmetic decides among the edges that are the nearest but for rounding. */
  private double toEdges(double x, double y, double limit) {
    if (ends.length == 0) {
      return limit;
    }
    double far = limit + Metric.PLANE.error(limit, magnitude);
    Walk walk = new Walk(x, y, far * far, new IntArrayList(4));
    walk.leastSquare();
    double least = limit;
    for (int i = 0; i < walk.nearest.size(); i++) {
      least = Math.min(least, RoundedDistance.toEdge(ends, walk.nearest.getInt(i), x, y));
    }
    return least;
  }

  /** Edges that do not cross are nearest at a vertex. The other shape had better be the smaller. */
  double distanceApart(PlanarShape other) {
    double[] least = {fromVertices(other, 0, other.ends.length, Double.POSITIVE_INFINITY)};
    if (tree == null) {
      return other.fromVertices(this, 0, ends.length, least[0]);
    }
    Box theirs = other.bounds;
    double error = Metric.PLANE.error(least[0], Math.max(magnitude, other.magnitude));
    Gauge gauge = Gauge.of(Metric.PLANE, bounds, least[0]);
    tree.search(
        0,
        Math.ceilDiv(ends.length, 4 * LEAF_EDGES),
        1,
        box -> gauge.least(box, theirs) <= least[0] + error,
        (leaf, _) ->
            least[0] = other.fromVertices(this, 4 * LEAF_EDGES * leaf, leafEnd(leaf), least[0]));
    return least[0];
  }

  /** The distance to these edges from the ends of some of another's, or the limit if less. */
  private double fromVertices(PlanarShape other, int from, int to, double limit) {
    double[] xy = other.ends;
    double least = limit;
    for (int at = from; at < to; at += 2) {
      if (at == from || xy[at] != xy[at - 2] || xy[at + 1] != xy[at - 1]) {
        least = toEdges(xy[at], xy[at + 1], least);
      }
    }
    return least;
  }

  /** Between whole shapes the function itself is as quick. */
  @Override
  public double distance(IndexedShape other, Metric metric) {
    PlanarShape theirs = (PlanarShape) other;
    if (giant == null) {
      return Double.NaN;
    }
    if (shape.meets(theirs.shape)) {
      return 0;
    }
    return ends.length == 0 ? Double.POSITIVE_INFINITY : distanceApart(theirs);
  }

  @Override
  public Verdict compare(IndexedShape other, Metric metric, double distance) {
    PlanarShape theirs = (PlanarShape) other;
    EdgeDistance test = new EdgeDistance(distance, bounds.union(theirs.bounds));
    if (!test.isUsable()) {
      return Verdict.TOO_CLOSE_TO_CALL;
    }
    return shape.meets(theirs.shape) ? Verdict.NEARER : test.ofShapes(theirs.shape, shape);
  }

  @Override
  public long heapBytes() {
    return 256 + 9L * ends.length + shape.heapBytes();
  }
}
