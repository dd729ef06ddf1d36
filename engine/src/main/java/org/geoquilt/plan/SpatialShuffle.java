package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * The rows of a spatial join's computed side, which reach the probes by a {@link SpatialExchange}.
 * The gateway runs its input first. Whichever of those tasks prove to have few rows send them, to
 * be broadcast; if all do, this is a {@link Broadcast}. Many rows at the gateway are dealt out to
 * the workers, which keep them.
 *
 * @param input as for the gateway; a {@link Gather} only of repeatable rows
 * @param operand over the input's columns
 * @param byFragments whether giants may go in pieces
 */
public record SpatialShuffle(Plan input, JoinOperand operand, Reach reach, boolean byFragments)
    implements DistributedPlan {
  @Override
  public List<Type> types() {
    return input.types();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new SpatialShuffle(rewrite.apply(input), operand, reach, byFragments);
  }

  @Override
  public String describe() {
    return "Spatial exchange: to every task if few rows, else to those whose probes are near";
  }
}
