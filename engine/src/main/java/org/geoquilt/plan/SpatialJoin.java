package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * Follows an edge from each input row, wherever that row is. The first of {@link #inputs} streams
 * through; the others are the broadcast sides, which every task needs whole.
 */
public record SpatialJoin(Plan input, JoinEdge edge) implements Plan {
  @Override
  public List<Type> types() {
    return Stream.concat(input.types().stream(), edge.addedTypes().stream()).toList();
  }

  @Override
  public List<Plan> inputs() {
    Stream<Plan> broadcast =
        edge.side()
            .withNested()
            .flatMap(
                side ->
                    side instanceof JoinSide.BroadcastSide relation
                        ? Stream.of(relation.rows())
                        : Stream.empty());
    return Stream.concat(Stream.of(input), broadcast).toList();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new SpatialJoin(rewrite.apply(input), edge.mapBroadcastSides(rewrite));
  }
}
