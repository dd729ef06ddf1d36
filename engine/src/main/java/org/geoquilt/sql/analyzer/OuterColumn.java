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
import org.apache.calcite.sql.validate.ListScope;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Wraps a column of an enclosing query. It is bound to its relation where it is written, since a
 * WITH query is expanded in other places, where the same name may mean another. In a subquery it is
 * a constant, but Calcite's check of GROUP BY would ask for it to be grouped, so it is hidden from
 * such walks.
 */
final class OuterColumn extends SqlFunction {
  /**
   * Null if the name means no one column. It is then the operand, for Calcite to say what is wrong.
   */
  private final SqlValidatorNamespace relation;

  private final SqlNode column;

  private OuterColumn(String name, SqlValidatorNamespace relation, SqlNode column) {
    super(name, SqlKind.OTHER_FUNCTION, null, null, null, SqlFunctionCategory.SYSTEM);
    this.relation = relation;
    this.column = column;
  }

  /**
   * Calcite takes operators to be the same if their names are, in any case. So these have numbers.
   */
  static SqlNode of(OuterNames.Relation relation, String column) {
    return of("outer", relation, column, NodeFactory.name(relation.alias(), column));
  }

  private static SqlNode of(
      String kind, OuterNames.Relation relation, String column, SqlNode value) {
    String place =
        "%d.%d.%d".formatted(relation.depth(), relation.position(), relation.indexOf(column));
    return new OuterColumn(kind + place, relation.namespace(), value)
        .createCall(NodeFactory.NOWHERE);
  }

  /** A column of USING, given the first of the relations that have it. */
  static SqlNode merged(OuterNames.Relation first, String column, SqlNode value) {
    return of("merged", first, column, value);
  }

  static SqlNode unresolved(SqlIdentifier column) {
    return new OuterColumn("outer", null, column).createCall(NodeFactory.NOWHERE, column);
  }

  /** How the query that it belongs to spells it. */
  SqlNode column() {
    return column;
  }

  /** Whether that name is to be looked up in this scope, and not in one further out. */
  boolean isAmong(SqlValidatorScope scope) {
    return relation == null
        || (scope instanceof ListScope list && list.getChildren().contains(relation));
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
