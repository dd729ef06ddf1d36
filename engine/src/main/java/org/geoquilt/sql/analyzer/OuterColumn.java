package org.geoquilt.sql.analyzer;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlVisitor;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Wraps a column of an enclosing query. In a subquery that is a constant, but Calcite's check of
 * GROUP BY would ask for it to be grouped, so it is hidden from such walks.
 */
final class OuterColumn extends SqlFunction {
  static final OuterColumn OPERATOR = new OuterColumn();

  private OuterColumn() {
    super("outer", SqlKind.OTHER_FUNCTION, null, null, null, SqlFunctionCategory.SYSTEM);
  }

  static SqlNode of(SqlIdentifier column) {
    return OPERATOR.createCall(NodeFactory.NOWHERE, column);
  }

  @Override
  public <R> void acceptCall(
      SqlVisitor<R> visitor,
      SqlCall call,
      boolean onlyExpressions,
      SqlBasicVisitor.ArgHandler<R> handler) {}

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    return OpaqueOperator.typeOf(validator, scope, call);
  }
}
