package org.geoquilt.optimizer.distribution;

import java.util.Optional;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Shuffle;

/**
 * Hash joins. One with keys and repeatable sides has its exchange chosen while it runs. Any other
 * has its right side broadcast, or runs at the gateway.
 */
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
    // Only one that sees all the left rows of a key can tell that a right row has no match.
    boolean keepsRight = kind == JoinKind.RIGHT || kind == JoinKind.FULL;
    if (right.inTasks() || (keepsRight && left.inTasks())) {
      Optional<Placed> probe = left.forTasks().filter(Placed::canShuffle);
      Optional<Placed> build = right.forTasks().filter(Placed::canShuffle);
      JoinKeys keys = JoinKeys.of(join);
      if (probe.isPresent()
          && build.isPresent()
          && !keys.left().isEmpty()
          && Determinism.canMerge(join)) {
        Plan leftRows = probe.get().plan();
        Plan joined =
            keepsRight
                ? new Join(
                    kind,
                    new Shuffle(leftRows, new Partitioning.Hash(keys.left())),
                    new Shuffle(build.get().plan(), new Partitioning.Hash(keys.right())),
                    join.condition())
                : new Join(kind, leftRows, new Broadcast(right.gathered(), true), join.condition());
        return new Placed(joined, new Distribution.Scattered());
      }
    }
    return keepsRight || !left.inTasks()
        ? Placed.atGateway(new Join(kind, left.gathered(), right.gathered(), join.condition()))
        : left.then(
            rows -> new Join(kind, rows, new Broadcast(right.gathered()), join.condition()));
  }
}
