package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.geoquilt.geometry.IndexedShape.Side;

/**
 * Distance tests in bulk, by the triangle inequality: sorts a batch of points by whether they are
 * within some distance of a shape. The gap from the centre of a run of points, give or take the
 * run's radius, decides most runs whole. For one thread.
 */
public final class DistanceRing {
  /** The points that are surely within the distance. */
  public final IntArrayList within = new IntArrayList();

  /** The others that may be. */
  public final IntArrayList unsure = new IntArrayList();

  private final PointTree points;
  private final PackedRTree tree;
  private final Metric metric;
  private final double distance;
  private final boolean holdsInside;
  private final Gauge gauge;

  // The walk in progress. Gaps below the one are surely within the distance, above the other not.
  private double near;
  private double far;
  private double error;
  private IndexedShape shape;
  private Box shapeBox;
  private Box window;

  /**
   * For points that the metric {@link Metric#suits}, and a distance that is not negative.
   *
   * @param holdsInside whether a distance of zero is within it
   */
  public DistanceRing(PointTree points, Metric metric, double distance, boolean holdsInside) {
    this.points = points;
    this.metric = metric;
    this.distance = distance;
    this.holdsInside = holdsInside;
    tree = points.tree;
    gauge = Gauge.of(metric, tree.bounds(), metric.greatestGap(distance));
  }

  /** Holds those of the points that are within the distance of a place in the box. */
  public Box around(Box box) {
    double gap = metric.greatestGap(distance);
    return gauge.widen(box, gap + gauge.error() + metric.error(gap, box));
  }

  /**
   * Fills the two lists anew.
   *
   * @param box holds the shape as the metric sees it
   * @param target must be known as far as the distance from each point
   */
  public void sort(IndexedShape target, Box box) {
    within.clear();
    unsure.clear();
    shape = target;
    shapeBox = box;
    window = around(box);
    error = gauge.error() + metric.error(metric.greatestGap(distance), box);
    near = metric.leastGap(distance) - error;
    far = metric.greatestGap(distance) + error;
    visit(tree.rootLevel(), 0, false, Side.UNKNOWN);
  }

  /**
   * Sorts the points under a node.
   *
   * @param known whether the shape is known throughout the parent's box
   * @param inherited the side of all that box, if it has one
   */
  private void visit(int level, int node, boolean known, Side inherited) {
    Box box = tree.box(level, node);
    if (box.isEmpty() || !box.intersects(window) || gauge.least(box, shapeBox) > far) {
      return;
    }
    Side side = inherited;
    boolean isKnown = known;
    if (box.margin() < window.margin() && (known || shape.isKnownIn(box))) {
      isKnown = true;
      double x = (box.minX() + box.maxX()) / 2;
      double y = (box.minY() + box.maxY()) / 2;
      double radius = gauge.most(box.maxX() - x, box.maxY() - y) * (1 + 1e-6) + error;
      double gap = shape.gapToEdges(x, y, 2 * radius + far + error);
      if (gap + radius < near) {
        addAll(level, node);
        return;
      }
      side = side == Side.UNKNOWN && gap > radius ? shape.sideOf(x, y) : side;
      if (side == Side.INSIDE && holdsInside) {
        addAll(level, node);
        return;
      } else if (side == Side.OUTSIDE && gap - radius > far) {
        return;
      }
    }
    if (level == 0) {
      sortPoints(node, isKnown, side);
    }
    for (int child = node * PackedRTree.FANOUT;
        level > 0 && child < tree.childrenEnd(level, node);
        child++) {
      visit(level - 1, child, isKnown, side);
    }
  }

  private void addAll(int level, int node) {
    points.addIn(Box.EVERYWHERE, points.first(level, node), points.end(level, node), within);
  }

  /** A point that has been measured often decides the next one too. */
  private void sortPoints(int leaf, boolean known, Side inherited) {
    Box box = tree.box(0, leaf);
    double limit = far + Math.min(far, box.margin()) + error;
    int last = -1;
    double gap = 0;
    Side side = inherited;
    for (int point = points.first(0, leaf); point < points.end(0, leaf); point++) {
      double x = points.x(point);
      double y = points.y(point);
      if (!window.contains(x, y)) {
        continue;
      }
      double apart = last < 0 ? 0 : gauge.most(x - points.x(last), y - points.y(last));
      boolean follows = last >= 0 && (known || apart == 0);
      if (!(follows && (gap + apart < near || gap - apart > far))) {
        last = point;
        apart = 0;
        gap = shape.gapToEdges(x, y, limit);
        side = gap < near || inherited != Side.UNKNOWN ? inherited : shape.sideOf(x, y);
      }
      if (gap + apart < near || (side == Side.INSIDE && holdsInside)) {
        within.add(point);
      } else if (side != Side.OUTSIDE || gap - apart <= far) {
        unsure.add(point);
      }
    }
  }
}
