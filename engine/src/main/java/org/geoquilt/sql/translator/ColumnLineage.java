package org.geoquilt.sql.translator;

import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.sql.tree.TableName;

/** Where the values of a result column come from, past all operators that leave them unchanged. */
public sealed interface ColumnLineage {
  record Read(TableName table, int index) implements ColumnLineage {}

  record Computed(RelNode list, RexNode value) implements ColumnLineage {}

  /** Of an aggregate, a set operation or VALUES. */
  record Mixed() implements ColumnLineage {}

  static ColumnLineage of(RelNode node, int column) {
    return switch (node) {
      case TableScan scan -> new Read(RelationTranslator.nameOf(scan), column);
      case Filter _, Sort _ -> of(node.getInput(0), column);
      case Project project ->
          project.getProjects().get(column) instanceof RexInputRef input
              ? of(project.getInput(), input.getIndex())
              : new Computed(project, project.getProjects().get(column));
      case Join join -> {
        int width = join.getLeft().getRowType().getFieldCount();
        yield column < width ? of(join.getLeft(), column) : of(join.getRight(), column - width);
      }
      case Aggregate groups when column < groups.getGroupCount() ->
          of(groups.getInput(), groups.getGroupSet().nth(column));
      default -> new Mixed();
    };
  }
}
