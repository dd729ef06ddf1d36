package org.geoquilt.sql.translator;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Propagation of type modifiers: a result column keeps modifiers, such as {@code (Point, 4326)},
 * from a table or a cast.
 */
public record ColumnModifiers(Bindings bindings) {
  public List<String> of(RelNode node, int column) {
    return switch (ColumnLineage.of(node, column)) {
      case ColumnLineage.Read read -> bindings.columns(read.table()).get(read.index()).modifiers();
      case ColumnLineage.Computed computed
          when OpaqueCalls.meaning(computed.value()) instanceof CallMeaning.Cast cast ->
          cast.modifiers();
      case ColumnLineage.Computed _, ColumnLineage.Mixed _ -> List.of();
    };
  }
}
