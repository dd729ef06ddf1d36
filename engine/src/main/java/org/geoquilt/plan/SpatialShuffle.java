package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * The rows of a spatial join's computed side, which reach the probes by a {@link SpatialExchange}.
 * The gateway runs its input first. Whichever of those tasks prove to have few rows send them, to
 * be broadcast; if all do, this is a {@link Broadcast}.
 *
 * @param input as for the gateway, and repeatable
 * @param operand over the input's columns
 * @param giantVertices see {@link SpatialExchange#giantVertices}
 * @param mostBytesBroadcast of the heap, for all the workers together
 */
public record SpatialShuffle(
    Plan input, JoinOperand operand, Reach reach, int giantVertices, long mostBytesBroadcast)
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
    return new SpatialShuffle(
        rewrite.apply(input), operand, reach, giantVertices, mostBytesBroadcast);
  }

  @Override
  public String describe() {
    return "Spatial exchange: to every task if few rows, else to those whose probes are near";
  }
}
