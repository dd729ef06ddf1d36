package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * Follows a link from each input row, wherever that row is. The first of {@link #inputs} streams
 * through; the others are the computed partners, which every task needs whole.
 */
public record SpatialJoin(Plan input, JoinEdge edge) implements Plan {
  @Override
  public List<Type> types() {
    return Stream.concat(input.types().stream(), edge.addedTypes().stream()).toList();
  }

  @Override
  public List<Plan> inputs() {
    Stream<Plan> computed =
        edge.side()
            .withNested()
            .flatMap(
                partner ->
                    partner instanceof JoinSide.BroadcastSide relation
                        ? Stream.of(relation.rows())
                        : Stream.empty());
    return Stream.concat(Stream.of(input), computed).toList();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new SpatialJoin(rewrite.apply(input), edge.mapBroadcastSides(rewrite));
  }
}
