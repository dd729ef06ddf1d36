package org.geoquilt.optimizer.distribution;

import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;

/** Hash joins: at the gateway, or with the right side broadcast, which may be adaptive. */
final class JoinPlacement {
  private JoinPlacement() {}

  static Placed place(Join join) {
    return place(join, ExchangePlanner.place(join.left()), ExchangePlanner.place(join.right()));
  }

  private static Placed place(Join join, Placed left, Placed right) {
    JoinKind kind = join.kind();
    if (right.inTasks()
        && (kind == JoinKind.RIGHT || (kind == JoinKind.INNER && !left.inTasks()))) {
      Join swapped = join.swap(kind == JoinKind.RIGHT ? JoinKind.LEFT : kind);
      return place(swapped, /* left= */ right, /* right= */ left)
          .then(join::unswap, column -> column + join.left().types().size());
    }
    // Only one that sees all the left rows can tell that a right row has no match.
    if (!left.inTasks() || kind == JoinKind.RIGHT || kind == JoinKind.FULL) {
      return Placed.atGateway(new Join(kind, left.gathered(), right.gathered(), join.condition()));
    }
    boolean adaptive = canPartition(join, left, right);
    Plan joined =
        new Join(kind, left.plan(), new Broadcast(right.gathered(), adaptive), join.condition());
    return new Placed(joined, adaptive ? new Distribution.Scattered() : left.distribution());
  }

  /** Whether both sides could be shuffled by the join's keys, should the right one prove large. */
  private static boolean canPartition(Join join, Placed left, Placed right) {
    return left.canShuffle()
        && right.canShuffle()
        && !JoinKeys.of(join).left().isEmpty()
        && Determinism.canMerge(join);
  }
}
