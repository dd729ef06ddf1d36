package org.geoquilt.optimizer.distribution;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.CurveShuffle;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Values;

/**
 * Spatial joins: the first input streams, and a side that is not stored comes to it by a spatial
 * exchange. Both are first put back in curve order if they may have left their tiles.
 */
final class SpatialPlacement {
  private SpatialPlacement() {}

  static Placed place(Plan join) {
    JoinEdge edge =
        join instanceof NearestSearch search ? search.edge() : ((SpatialJoin) join).edge();
    Placed input = ExchangePlanner.place(join.inputs().getFirst());
    Placed streamed = isConstant(edge.side().asPlan()) ? input : byPlace(input, edge.probe());
    Deque<Plan> inputs = new ArrayDeque<>(List.of(streamed.plan()));
    addComputedSides(edge, inputs);
    // By reference points, one row's pairs are found by several tasks.
    return streamed.then(
        _ -> join.mapInputs(_ -> inputs.remove()), column -> edge.atReferencePoint() ? -1 : column);
  }

  private static Placed byPlace(Placed rows, JoinOperand operand) {
    boolean inOrder =
        rows.distribution() instanceof Distribution.Tiled
            || rows.distribution() instanceof Distribution.ByPlace;
    return inOrder || !rows.canShuffle() || !Determinism.canMove(operand.geometry())
        ? rows
        : new Placed(new CurveShuffle(rows.plan(), operand.geometry()), new Distribution.ByPlace());
  }

  /** In the order of the join's inputs. */
  private static void addComputedSides(JoinEdge edge, Deque<Plan> inputs) {
    switch (edge.side()) {
      case JoinSide.IndexedSide indexed ->
          indexed.edges().forEach(nested -> addComputedSides(nested, inputs));
      case JoinSide.BroadcastSide side -> inputs.add(computed(side, edge.predicate().reach()));
    }
  }

  /** A side keeps the exchange that it has, since EagerErrors runs parts of a finished plan. */
  private static Plan computed(JoinSide.BroadcastSide side, Reach reach) {
    if (side.rows() instanceof SpatialShuffle || side.rows() instanceof Broadcast) {
      return side.rows();
    }
    Placed rows = byPlace(ExchangePlanner.place(side.rows()), side.operand());
    if (isConstant(side.rows())) {
      return new Broadcast(rows.gathered());
    }
    // Each run of fragments repeats the outputs, so a shape among them would go whole with each.
    boolean byFragments =
        (reach == Reach.INTERSECTION || reach == Reach.PLANAR)
            && side.types().stream().noneMatch(Type::isSpatial);
    Plan once =
        rows.inTasks() && !rows.canShuffle() ? new Broadcast(rows.gathered()) : rows.gathered();
    return new SpatialShuffle(once, side.operand(), reach, byFragments);
  }

  /** Whether the rows are written in the statement, and so are few. */
  private static boolean isConstant(Plan rows) {
    return rows instanceof Values || (rows instanceof Project(Plan input, _) && isConstant(input));
  }
}
