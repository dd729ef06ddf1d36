package org.geoquilt.optimizer.distribution;

import java.util.stream.Stream;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/**
 * Whether a task gives the same rows whenever and wherever it runs. Only such rows may be
 * exchanged, since some partitions may be read from an outbox and the rest from its replacement.
 * Chance breaks that, and so does the order of rows, in which replicas differ.
 */
public final class Repeatability {
  private Repeatability() {}

  public static boolean holds(Plan task) {
    // A broadcast is computed once, and a pull reads what was repeatable.
    return task instanceof Broadcast
        || (holdsOfStep(task) && task.inputs().stream().allMatch(Repeatability::holds));
  }

  private static boolean holdsOfStep(Plan step) {
    return switch (step) {
      // Folded rows differ, but the groups that they are added to do not.
      case Values _,
          PreAggregate _,
          Union _,
          Generate _,
          Shuffle _,
          PartialAggregate _,
          Exchange.Pull _ ->
          true;
      case Scan scan -> areStable(Stream.of(scan.filter()));
      case Filter _, Project _, Join _ -> Determinism.canMerge(step);
      case SpatialJoin join -> holdsOf(join.edge());
      case FinalAggregate groups ->
          groups.calls().stream()
              .allMatch(call -> AggregateSignature.isOrderInsensitive(call.function()));
      default -> false;
    };
  }

  private static boolean holdsOf(JoinEdge edge) {
    JoinSide partner = edge.side();
    return areStable(Stream.of(edge.residual(), edge.probe().geometry(), edge.probe().distance()))
        && holds(partner.asPlan())
        && (!(partner instanceof JoinSide.BroadcastSide computed)
            || areStable(Stream.of(computed.operand().geometry(), computed.operand().distance())));
  }

  /** Some may be null. */
  private static boolean areStable(Stream<Expr> expressions) {
    return expressions.allMatch(Determinism::canMove);
  }
}
