package org.geoquilt.optimizer.joinorder;

import org.geoquilt.geometry.Box;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.SpatialPredicate.Reach;

/** Guesses at the rows that a way of joining makes leave their worker. */
final class NetworkCost {
  /** A row that every task needs costs as much as many that one neighbour may. */
  private static final double BROADCAST = 20;

  /** Points move only if nothing else will do. */
  private static final double POINT = 10;

  private NetworkCost() {}

  static double ofBroadcast(double rows) {
    return BROADCAST * rows;
  }

  /** Of searching a stored partner where it lies. */
  static double ofSearch(BaseRelation probes, SpatialCondition condition, BaseRelation partner) {
    if (condition.reach() != Reach.INTERSECTION) {
      // All the partners of a giant would have to come to its home.
      boolean giants = probes.geometry() != null && probes.geometry().giants() > 0;
      double gathered = giants ? partner.rows() * Math.min(1, probes.matchesPerProbe()) : 0;
      return gathered
          + strayPairs(probes, condition, partner)
          + (probes.isPoints() ? POINT * probes.storedRows() : probes.rows());
    } else if (probes.isPoints() && probes.isTiledBy(condition.probe())) {
      return partner.isPoints() ? probes.rows() : 0;
    }
    return partner.isPoints() ? POINT * partner.storedRows() : partner.rows();
  }

  /**
   * Every geodesic probe is widened by the worst bulge of the table that it searches, whereas the
   * rows of a broadcast are each widened by their own.
   */
  static double strayPairs(BaseRelation probes, SpatialCondition condition, BaseRelation partner) {
    if (condition.reach() != Reach.GEODESIC
        || partner.geometry() == null
        || partner.geometry().bulge() == 0) {
      return 0;
    }
    Box extent = partner.geometry().extent();
    double side = 2 * partner.geometry().bulge();
    double share =
        Math.min(1, side / (extent.maxX() - extent.minX()))
            * Math.min(1, side / (extent.maxY() - extent.minY()));
    return share * Math.max(1, probes.rows()) * partner.rows();
  }
}
