package org.geoquilt.plan;

import java.util.ArrayList;
import java.util.Collections;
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
    List<Plan> inputs = new ArrayList<>(2);
    inputs.add(input);
    addBroadcastRows(edge.side(), inputs);
    return Collections.unmodifiableList(inputs);
  }

  private static void addBroadcastRows(JoinSide side, List<Plan> rows) {
    switch (side) {
      case JoinSide.BroadcastSide relation -> rows.add(relation.rows());
      case JoinSide.IndexedSide table ->
          table.edges().forEach(each -> addBroadcastRows(each.side(), rows));
    }
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new SpatialJoin(rewrite.apply(input), edge.mapBroadcastSides(rewrite));
  }
}
