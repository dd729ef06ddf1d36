package org.geoquilt.optimizer.distribution;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.Presence;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.SpatialShuffle;

/**
 * Spatial joins: the first input streams, and a side that is not stored comes to it by a spatial
 * exchange. Only one that cannot be computed twice is broadcast whatever its size.
 */
final class SpatialPlacement {
  /** They go with every task. */
  private static final long MOST_BYTES_BROADCAST = 256 << 10;

  private SpatialPlacement() {}

  static Placed place(Plan join) {
    JoinEdge edge =
        join instanceof NearestSearch search ? search.edge() : ((SpatialJoin) join).edge();
    Placed streamed = ExchangePlanner.place(join.inputs().getFirst());
    Deque<Plan> inputs = new ArrayDeque<>(List.of(streamed.plan()));
    addComputedSides(edge, inputs);
    return streamed.then(_ -> join.mapInputs(_ -> inputs.remove()));
  }

  /** In the order of the join's inputs. */
  private static void addComputedSides(JoinEdge edge, Deque<Plan> inputs) {
    switch (edge.side()) {
      case JoinSide.IndexedSide indexed ->
          indexed.edges().forEach(nested -> addComputedSides(nested, inputs));
      case JoinSide.BroadcastSide side -> inputs.add(computed(side, edge.predicate().reach()));
    }
  }

  private static Plan computed(JoinSide.BroadcastSide side, Reach reach) {
    Placed rows = ExchangePlanner.place(side.rows());
    if (!rows.canShuffle()) {
      return new Broadcast(rows.gathered());
    }
    // Each run of fragments repeats the outputs, so a shape among them would go whole with each.
    boolean byFragments =
        (reach == Reach.INTERSECTION || reach == Reach.PLANAR)
            && side.types().stream().noneMatch(Type::isSpatial);
    return new SpatialShuffle(
        rows.gathered(),
        side.operand(),
        reach,
        byFragments ? Presence.ORDINARY_VERTICES : SpatialExchange.NO_GIANTS,
        MOST_BYTES_BROADCAST);
  }
}
