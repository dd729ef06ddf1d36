package org.geoquilt.optimizer.joinorder;

import org.geoquilt.join.probe.DistanceTest;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * Chooses each spatial join's {@link JoinStrategy}, in three steps as a {@link JoinTree} grows:
 * whether to broadcast the side; if not, whether the probes are colocated with it; and, once the
 * tree is whole, which one join is done at reference points. A join on other conditions is placed
 * by {@code ExchangePlanner}.
 */
final class SpatialJoinStrategySelector {
  /** With more rows than a large cluster has workers, a task finds its matches close by. */
  private static final double MOST_ROWS_BY_CHOICE = 256;

  private SpatialJoinStrategySelector() {}

  /**
   * For a side that could be searched where it lies. A search by distance asks other workers, so a
   * small side had better come to the probes. A giant is small only in rows.
   */
  static boolean prefersBroadcast(
      BaseRelation probes, SpatialCondition condition, BaseRelation side) {
    return condition.reach() != Reach.INTERSECTION
        && side.rows() <= MOST_ROWS_BY_CHOICE
        && (!side.hasGiants() || condition.reach() == Reach.BOXES)
        && NetworkCost.ofBroadcast(side.rows()) < NetworkCost.ofSearch(probes, condition, side);
  }

  /** For an edge that is followed from the input, a plan that has grown from the relation. */
  static JoinStrategy choose(BaseRelation probes, Plan input, JoinEdge edge) {
    if (edge.side() instanceof JoinSide.BroadcastSide) {
      return JoinStrategy.BROADCAST;
    } else if (DistanceTest.of(edge.predicate()) != null) {
      // Few shapes have many points near them, so they had better go to those.
      boolean shapesProbe = edge.probesWith(0) && probes.geometry() != null && !probes.isPoints();
      boolean amongPoints = !((JoinSide.IndexedSide) edge.side()).geometry().isMostlyShapes();
      return shapesProbe && amongPoints ? JoinStrategy.REMOTE_PROBE : JoinStrategy.HALO;
    }
    return probes.isPoints()
            && staysAtHome(input)
            && edge.probesWith(0)
            && edge.findsIndexedMatchesAtPoints()
        ? JoinStrategy.COLOCATED
        : JoinStrategy.REMOTE_PROBE;
  }

  private static boolean staysAtHome(Plan rows) {
    return rows instanceof Scan
        || ((rows instanceof SpatialJoin || rows instanceof Filter)
            && staysAtHome(rows.inputs().getFirst()));
  }

  /**
   * For the root: makes its last join of stored shapes with stored shapes one that each tile does
   * for the pairs that it owns. However many pairs that join has, none then crosses the network.
   */
  static Plan withReferencePoints(BaseRelation root, Plan plan) {
    if (root.geometry() == null || root.isPoints()) {
      return plan;
    } else if (plan instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      return canBeOwned(edge) && isPipeline(input)
          ? new SpatialJoin(input, edge.withStrategy(JoinStrategy.REFERENCE_POINT))
          : new SpatialJoin(withReferencePoints(root, input), edge);
    }
    return plan instanceof Filter
        ? plan.mapInputs(input -> withReferencePoints(root, input))
        : plan;
  }

  private static boolean canBeOwned(JoinEdge edge) {
    return edge.kind() == JoinKind.INNER
        && edge.predicate().reach() == Reach.INTERSECTION
        && edge.probesWith(0)
        && edge.side() instanceof JoinSide.IndexedSide side
        && side.geometry().isMostlyShapes();
  }

  private static boolean isPipeline(Plan plan) {
    return plan instanceof Scan || (plan instanceof SpatialJoin join && isPipeline(join.input()));
  }
}
