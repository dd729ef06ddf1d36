package org.geoquilt.sql.translator;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Propagation of type modifiers: a result column keeps modifiers, such as {@code (Point, 4326)},
 * from a table or a cast.
 */
public record ColumnModifiers(Bindings bindings) {
  public List<String> of(RelNode node, int column) {
    return switch (node) {
      case TableScan scan ->
          bindings.columns(RelationTranslator.nameOf(scan)).get(column).modifiers();
      case Filter _, Sort _ -> of(node.getInput(0), column);
      case Project project -> of(project, project.getProjects().get(column));
      case Join join -> {
        int width = join.getLeft().getRowType().getFieldCount();
        yield column < width ? of(join.getLeft(), column) : of(join.getRight(), column - width);
      }
      case Aggregate groups when column < groups.getGroupCount() ->
          of(groups.getInput(), groups.getGroupSet().nth(column));
      default -> List.of();
    };
  }

  private List<String> of(Project project, RexNode value) {
    if (value instanceof RexInputRef input) {
      return of(project.getInput(), input.getIndex());
    }
    return OpaqueCalls.meaning(value) instanceof CallMeaning.Cast cast
        ? cast.modifiers()
        : List.of();
  }
}
