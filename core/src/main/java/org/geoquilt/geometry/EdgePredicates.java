package org.geoquilt.geometry;

/**
 * Exact predicates on one edge, given as the offset of its first x in an array of x, y, x, y.
 *
 * <p>Parity treats every point as if it were nudged right by an infinitesimal, and up by a still
 * smaller one. A nudged point lies on no edge, so there are no special cases: a path may start on
 * an edge, run along one, or pass through a vertex. For a point that is on no edge, the nudge
 * changes nothing.
 */
final class EdgePredicates {
  /** Well above the relative rounding error of a determinant of differences, 3.4e-16. */
  private static final double ROUGH_ERROR = 1e-15;

  private EdgePredicates() {}

  /** 1 if the point is left of the edge's direction, -1 if right, 0 if on its line. */
  static int orientation(double[] xy, int edge, double x, double y) {
    return ExactOrientation.of(xy[edge], xy[edge + 1], xy[edge + 2], xy[edge + 3], x, y);
  }

  /** Whether the edge's box meets the closed box. */
  static boolean near(double[] xy, int edge, Box box) {
    return near(xy, edge, box.minX(), box.minY(), box.maxX(), box.maxY());
  }

  @SuppressWarnings("ShortCircuitBoolean") // One branch that is hard to predict, instead of four.
  private static boolean near(
      double[] xy, int edge, double minX, double minY, double maxX, double maxY) {
    double ax = xy[edge];
    double ay = xy[edge + 1];
    double bx = xy[edge + 2];
    double by = xy[edge + 3];
    return (ax <= maxX | bx <= maxX)
        & (ax >= minX | bx >= minX)
        & (ay <= maxY | by <= maxY)
        & (ay >= minY | by >= minY);
  }

  /** Whether the edge itself meets the closed box, which may be unbounded. */
  static boolean touches(double[] xy, int edge, Box box) {
    Box shared = box.intersection(box(xy, edge));
    return !shared.isEmpty()
        && Math.abs(
                orientation(xy, edge, shared.minX(), shared.minY())
                    + orientation(xy, edge, shared.minX(), shared.maxY())
                    + orientation(xy, edge, shared.maxX(), shared.minY())
                    + orientation(xy, edge, shared.maxX(), shared.maxY()))
            < 4;
  }

  static Box box(double[] xy, int edge) {
    return new Box(
        Math.min(xy[edge], xy[edge + 2]),
        Math.min(xy[edge + 1], xy[edge + 3]),
        Math.max(xy[edge], xy[edge + 2]),
        Math.max(xy[edge + 1], xy[edge + 3]));
  }

  static boolean holds(double[] xy, int edge, double x, double y) {
    return near(xy, edge, x, y, x, y) && orientation(xy, edge, x, y) == 0;
  }

  /** Whether two closed edges, whose boxes are known to meet, share a point. */
  static boolean meet(double[] xy, int edge, double[] other, int otherEdge) {
    return orientation(xy, edge, other[otherEdge], other[otherEdge + 1])
                * orientation(xy, edge, other[otherEdge + 2], other[otherEdge + 3])
            <= 0
        && orientation(other, otherEdge, xy[edge], xy[edge + 1])
                * orientation(other, otherEdge, xy[edge + 2], xy[edge + 3])
            <= 0;
  }

  /**
   * Whether the edge separates two nudged points: whether it is crossed exactly once by the path
   * that goes vertically from the first, which may be at minus infinity, then horizontally.
   */
  static boolean separates(double[] xy, int edge, double fromX, double fromY, double x, double y) {
    boolean vertically =
        (xy[edge] > fromX) != (xy[edge + 2] > fromX)
            && isBelow(xy, edge, fromX, fromY) != isBelow(xy, edge, fromX, y);
    boolean horizontally =
        (xy[edge + 1] > y) != (xy[edge + 3] > y)
            && isLeftOf(xy, edge, fromX, y) != isLeftOf(xy, edge, x, y);
    return vertically != horizontally;
  }

  /**
   * How many of some edges lie left of a point, in plain floating point and with no branch on the
   * data; -1 if the point is too close to the line of one for that to be sure.
   */
  static int roughCrossings(double[] xy, int[] edges, int from, int to, double x, double y) {
    long crossings = 0;
    boolean sure = true;
    for (int i = from; i < to; i++) {
      int edge = edges[i];
      // Adding zero makes -0.0 positive, so that a sign bit means "below".
      double aboveStart = y - xy[edge + 1] + 0.0;
      double aboveEnd = y - xy[edge + 3] + 0.0;
      double left = (x - xy[edge]) * aboveEnd;
      double right = (x - xy[edge + 2]) * aboveStart;
      double side = left - right;
      sure &= Math.abs(side) > ROUGH_ERROR * (Math.abs(left) + Math.abs(right)) + Double.MIN_NORMAL;
      long spans = Double.doubleToRawLongBits(aboveStart) ^ Double.doubleToRawLongBits(aboveEnd);
      long isLeft = Double.doubleToRawLongBits(side) ^ Double.doubleToRawLongBits(aboveStart);
      crossings += (spans & isLeft) >>> (Long.SIZE - 1);
    }
    return sure ? (int) crossings : -1;
  }

  /** For a nudged point at a height that the edge spans. */
  private static boolean isLeftOf(double[] xy, int edge, double x, double y) {
    boolean leftOfStart = x < xy[edge];
    if (leftOfStart == (x < xy[edge + 2])) {
      return leftOfStart;
    }
    return orientation(xy, edge, x, y) == (xy[edge + 3] > xy[edge + 1] ? 1 : -1);
  }

  /** For a nudged point at an x that the edge spans. */
  static boolean isBelow(double[] xy, int edge, double x, double y) {
    boolean belowStart = y < xy[edge + 1];
    if (belowStart == (y < xy[edge + 3])) {
      return belowStart;
    }
    boolean rightward = xy[edge + 2] > xy[edge];
    int side = orientation(xy, edge, x, y);
    return side == 0 ? rightward == (xy[edge + 3] > xy[edge + 1]) : rightward == (side < 0);
  }
}
