package org.geoquilt.sql.translator;

import java.util.List;
import java.util.function.IntPredicate;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.TableName;

/**
 * Tells by its lineage that an array is a cast of an {@code int2vector}, and so starts at 0, though
 * it has since become a column of a subquery or a view.
 *
 * @param captured which of the values that a subquery reads from the query around it are such
 */
record VectorCasts(Bindings bindings, IntPredicate captured) {
  VectorCasts(Bindings bindings) {
    this(bindings, _ -> false);
  }

  /** For a subquery that reads these values of this operator. */
  VectorCasts capturing(RelNode operator, List<RexNode> values) {
    return new VectorCasts(bindings, index -> startsAtZero(operator, values.get(index)));
  }

  /** For one of this operator's expressions. */
  boolean startsAtZero(RelNode operator, RexNode value) {
    if (value instanceof RexInputRef input) {
      return startsAtZero(
          operator instanceof Join ? operator : operator.getInput(0), input.getIndex());
    }
    if (OpaqueCalls.meaning(value) instanceof CallMeaning.Captured(int index)) {
      return captured.test(index);
    }
    return OpaqueCalls.meaning(value) instanceof CallMeaning.Cast cast
        && cast.type().element() != null
        && (cast.type() == Type.INT2VECTOR
            || startsAtZero(operator, OpaqueCalls.operands(value).getFirst()));
  }

  private boolean startsAtZero(RelNode relation, int column) {
    return switch (ColumnLineage.of(relation, column)) {
      case ColumnLineage.Read(TableName table, int index) -> startsAtZero(table, index);
      case ColumnLineage.Computed(RelNode list, RexNode value) -> startsAtZero(list, value);
      case ColumnLineage.Mixed _ -> false;
    };
  }

  private boolean startsAtZero(TableName table, int column) {
    if (column >= bindings.columns(table).size()) {
      return false;
    }
    ViewQuery view = bindings.view(table).orElse(null);
    return view == null
        ? bindings.columns(table).get(column).type() == Type.INT2VECTOR
        : new VectorCasts(view.bindings()).startsAtZero(view.root(), view.positions().get(column));
  }
}
