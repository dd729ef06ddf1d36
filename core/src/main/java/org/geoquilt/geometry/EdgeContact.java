package org.geoquilt.geometry;

/** How two edges lie to each other. Each is given as the offset of its first x in an array. */
enum EdgeContact {
  APART,
  /** Each passes through the other, clear of its ends. */
  CROSSING,
  /** An end of one is within the clearance of the other, so that rounding may matter. */
  DOUBTFUL;

  static EdgeContact of(double[] xy, int edge, double[] otherXy, int other, double clearance) {
    if (isNear(xy, edge, otherXy, other, clearance)
        || isNear(xy, edge, otherXy, other + 2, clearance)
        || isNear(otherXy, other, xy, edge, clearance)
        || isNear(otherXy, other, xy, edge + 2, clearance)) {
      return DOUBTFUL;
    }
    return EdgePredicates.meet(xy, edge, otherXy, other)
            && EdgePredicates.near(xy, edge, EdgePredicates.box(otherXy, other))
        ? CROSSING
        : APART;
  }

  /** Whether an edge runs back along the one that it follows. */
  static boolean foldsBack(double[] xy, int edge, int next, double clearance) {
    return isNear(xy, edge, xy, next + 2, clearance) || isNear(xy, next, xy, edge, clearance);
  }

  private static boolean isNear(double[] xy, int edge, double[] points, int at, double clearance) {
    return !(EdgeDistance.squared(xy, edge, points[at], points[at + 1]) > clearance * clearance);
  }
}
