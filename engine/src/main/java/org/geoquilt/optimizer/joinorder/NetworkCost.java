package org.geoquilt.optimizer.joinorder;

import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.SpatialPredicate.Reach;

/** The cost model: guesses at the rows that a way of joining makes leave their worker. */
final class NetworkCost {
  /** A row that every task needs costs as much as many that one neighbour may. */
  private static final double BROADCAST = 20;

  /** Points move only if nothing else will do. */
  private static final double POINT = 10;

  /** Dearer than any way in which the other side could probe. */
  private static final double GIANT = 2 * POINT;

  /** Any node has room for a broadcast of this size. */
  private static final double HARMLESS_BYTES = 16 << 20;

  private NetworkCost() {}

  /** What a cross join's side costs besides its rows, since it cannot spill. */
  static double ofHolding(double bytes) {
    return BROADCAST * Math.max(0, bytes - HARMLESS_BYTES) / Long.BYTES;
  }

  static double ofBroadcast(double rows) {
    return BROADCAST * rows;
  }

  /**
   * Of starting from a relation. A giant of a side is found in pieces where the probes are. One of
   * the root asks every worker along its length, and all its matches come to its home.
   *
   * @param joinedRows those of the largest table that the root's edges reach
   */
  static double ofRoot(BaseRelation root, double joinedRows) {
    return root.hasGiants() && root.geometry().hasFarFlungGiants() ? GIANT * joinedRows : 0;
  }

  /** Of searching an indexed side where it lies. */
  static double ofSearch(BaseRelation probes, SpatialCondition condition, BaseRelation side) {
    if (condition.reach() != Reach.INTERSECTION) {
      // A giant would go whole to many workers, and all its matches would come to its home.
      boolean farFlung = probes.hasGiants() && probes.geometry().hasFarFlungGiants();
      double gathered = farFlung ? GIANT * side.storedRows() : 0;
      return gathered + (probes.isPoints() ? POINT * probes.storedRows() : probes.rows());
    } else if (probes.isPoints() && probes.isTiledBy(condition.probe())) {
      return side.isPoints() ? probes.rows() : 0;
    }
    // A computed giant would go whole to each worker on its way, and all its matches to its home.
    boolean giants = probes.geometry() != null && probes.geometry().giants() > 0;
    double sent = giants && !probes.isTiledBy(condition.probe()) ? ofBroadcast(probes.rows()) : 0;
    return sent + (side.isPoints() ? POINT * side.storedRows() : side.rows());
  }
}
