package org.geoquilt.geometry;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.operation.distance.IndexedFacetDistance;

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
  private final Supplier<IndexedFacetDistance> facets;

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
    facets =
        giant == null ? null : Suppliers.memoize(() -> new IndexedFacetDistance(giant.edges()));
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
    double squared = leastSquare(x, y, limit * limit);
    return squared < limit * limit ? Math.sqrt(squared) : limit;
  }

  private double leastSquare(double x, double y, double limit) {
    return tree == null ? inLeaf(0, x, y, limit) : under(tree.rootLevel(), 0, x, y, limit);
  }

  /** The nearest child goes first, and most often leaves nothing for the others. */
  private double under(int level, int node, double x, double y, double limit) {
    if (level == 0) {
      return inLeaf(node, x, y, limit);
    }
    int first = node * PackedRTree.FANOUT;
    int end = tree.childrenEnd(level, node);
    int nearest = -1;
    double nearestBox = limit;
    for (int child = first; child < end; child++) {
      double box = tree.squaredGap(level - 1, child, x, y);
      nearest = box < nearestBox ? child : nearest;
      nearestBox = Math.min(box, nearestBox);
    }
    double least = nearest < 0 ? limit : under(level - 1, nearest, x, y, limit);
    for (int child = first; nearest >= 0 && child < end; child++) {
      if (child != nearest && tree.squaredGap(level - 1, child, x, y) < least) {
        least = under(level - 1, child, x, y, least);
      }
    }
    return least;
  }

  private double inLeaf(int leaf, double x, double y, double limit) {
    double least = limit;
    for (int edge = 4 * LEAF_EDGES * leaf; edge < leafEnd(leaf); edge += 4) {
      least = Math.min(least, EdgeDistance.squared(ends, edge, x, y));
    }
    return least;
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

  /** JTS's own arithmetic decides among the edges that are the nearest but for rounding. */
  @Override
  public double distance(double x, double y, Metric metric) {
    if (shape.holds(x, y)) {
      return 0;
    } else if (ends.length == 0) {
      return Double.POSITIVE_INFINITY;
    }
    double gap = Math.sqrt(leastSquare(x, y, Double.POSITIVE_INFINITY));
    double error = metric.error(gap, bounds);
    double limit = (gap + error) * (gap + error);
    double exact = exactly(tree == null ? 0 : tree.rootLevel(), 0, new Coordinate(x, y), limit);
    return exact > 0 && exact <= error ? Double.NaN : exact;
  }

  private double exactly(int level, int node, Coordinate place, double squaredLimit) {
    double least = Double.POSITIVE_INFINITY;
    if (level > 0) {
      for (int child = node * PackedRTree.FANOUT; child < tree.childrenEnd(level, node); child++) {
        if (tree.squaredGap(level - 1, child, place.x, place.y) <= squaredLimit) {
          least = Math.min(least, exactly(level - 1, child, place, squaredLimit));
        }
      }
      return least;
    }
    for (int edge = 4 * LEAF_EDGES * node; edge < leafEnd(node); edge += 4) {
      if (EdgeDistance.squared(ends, edge, place.x, place.y) <= squaredLimit) {
        Coordinate from = new Coordinate(ends[edge], ends[edge + 1]);
        Coordinate to = new Coordinate(ends[edge + 2], ends[edge + 3]);
        least = Math.min(least, Distance.pointToSegment(place, from, to));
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
    boolean meets = shape.meets(theirs.shape);
    if (ends.length == 0) {
      return meets ? 0 : Double.POSITIVE_INFINITY;
    }
    double exact = facets.get().distance(PartialGiant.edges(theirs.shape, new double[0]));
    return exact > 0 && exact <= metric.error(exact, bounds) ? Double.NaN : meets ? 0 : exact;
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
