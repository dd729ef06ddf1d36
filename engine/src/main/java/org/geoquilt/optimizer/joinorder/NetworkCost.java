package org.geoquilt.optimizer.joinorder;

import org.geoquilt.geometry.Box;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.SpatialPredicate.Reach;

/** The cost model: guesses at the rows that a way of joining makes leave their worker. */
final class NetworkCost {
  /** A row that every task needs costs as much as many that one neighbour may. */
  private static final double BROADCAST = 20;

  /** Points move only if nothing else will do. */
  private static final double POINT = 10;

  private NetworkCost() {}

  static double ofBroadcast(double rows) {
    return BROADCAST * rows;
  }

  /** Of searching an indexed side where it lies. */
  static double ofSearch(BaseRelation probes, SpatialCondition condition, BaseRelation side) {
    if (condition.reach() != Reach.INTERSECTION) {
      // All the matches of a giant would have to come to its home.
      boolean giants = probes.geometry() != null && probes.geometry().giants() > 0;
      double gathered = giants ? side.rows() * Math.min(1, probes.matchesPerProbe()) : 0;
      return gathered
          + strayPairs(probes, condition, side)
          + (probes.isPoints() ? POINT * probes.storedRows() : probes.rows());
    } else if (probes.isPoints() && probes.isTiledBy(condition.probe())) {
      return side.isPoints() ? probes.rows() : 0;
    }
    // A computed giant would go whole to each worker on its way, and all its matches to its home.
    boolean giants = probes.geometry() != null && probes.geometry().giants() > 0;
    double sent = giants && !probes.isTiledBy(condition.probe()) ? ofBroadcast(probes.rows()) : 0;
    return sent + (side.isPoints() ? POINT * side.storedRows() : side.rows());
  }

  /**
   * Every geodesic probe is widened by the worst bulge of the table that it searches, whereas the
   * rows of a broadcast are each widened by their own.
   */
  static double strayPairs(BaseRelation probes, SpatialCondition condition, BaseRelation side) {
    if (condition.reach() != Reach.GEODESIC
        || side.geometry() == null
        || side.geometry().bulge() == 0) {
      return 0;
    }
    Box extent = side.geometry().extent();
    double width = 2 * side.geometry().bulge();
    double share =
        Math.min(1, width / (extent.maxX() - extent.minX()))
            * Math.min(1, width / (extent.maxY() - extent.minY()));
    return share * Math.max(1, probes.rows()) * side.rows();
  }
}
