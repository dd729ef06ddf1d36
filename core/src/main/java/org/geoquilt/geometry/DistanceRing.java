package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.geoquilt.geometry.IndexedShape.Side;

/**
 * Distance tests in bulk, by the triangle inequality: sorts a batch of points by whether they are
 * within some distance of a shape. The shape's {@link Vicinity} decides most runs of points whole.
 * For one thread.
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

  // The walk in progress.
  private Vicinity vicinity;
  private double farthest;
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
    return gauge.widen(box, farthest(box));
  }

  private double farthest(Box box) {
    double gap = metric.greatestGap(distance);
    return gap + gauge.error() + metric.error(gap, box);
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
    shapeBox = box;
    window = around(box);
    Box shared = window.intersection(tree.bounds());
    if (!shared.isEmpty()) {
      farthest = farthest(box);
      vicinity = new Vicinity(target, box, metric, distance, holdsInside, shared);
      visit(tree.rootLevel(), 0, false, Side.UNKNOWN);
    }
  }

  /**
   * Sorts the points under a node.
   *
   * @param known whether the shape is known throughout the parent's box
   * @param inherited the side of all that box, if it has one
   */
  private void visit(int level, int node, boolean known, Side inherited) {
    Box box = tree.box(level, node);
    if (box.isEmpty() || !box.intersects(window) || gauge.least(box, shapeBox) > farthest) {
      return;
    }
    Side side = inherited;
    boolean isKnown = known;
    Box shared = box.intersection(window);
    if (isWorthDeciding(box) && (known || vicinity.shape.isKnownIn(shared))) {
      isKnown = true;
      Vicinity.Finding finding = vicinity.verdict(shared, inherited);
      if (finding.verdict() == Verdict.NEARER) {
        points.addIn(window, points.first(level, node), points.end(level, node), within);
      }
      if (finding.verdict() != Verdict.TOO_CLOSE_TO_CALL) {
        return;
      }
      side = finding.side();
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

  /** A box as large as the shape's surroundings is seldom on one side of them. */
  private boolean isWorthDeciding(Box box) {
    return box.margin() < window.margin() / 2;
  }

  /** A point that has been measured often decides the next one too. */
  private void sortPoints(int leaf, boolean known, Side inherited) {
    double spread = Math.min(vicinity.far, tree.box(0, leaf).margin());
    int last = -1;
    double gap = 0;
    Side side = inherited;
    for (int point = points.first(0, leaf); point < points.end(0, leaf); point++) {
      double x = points.x(point);
      double y = points.y(point);
      if (!window.contains(x, y)) {
        continue;
      }
      double apart = last < 0 ? 0 : vicinity.apart(x - points.x(last), y - points.y(last));
      boolean follows = last >= 0 && (known || apart == 0);
      if (!(follows && (gap + apart < vicinity.near || gap - apart > vicinity.far))) {
        last = point;
        apart = 0;
        gap = vicinity.gap(x, y, vicinity.near, 2 * vicinity.far - vicinity.near + spread);
        side = gap < vicinity.near || inherited != Side.UNKNOWN ? inherited : vicinity.sideOf(x, y);
      }
      switch (vicinity.verdict(gap, apart, side)) {
        case NEARER -> within.add(point);
        case TOO_CLOSE_TO_CALL -> unsure.add(point);
        case FARTHER -> {}
      }
    }
  }
}
