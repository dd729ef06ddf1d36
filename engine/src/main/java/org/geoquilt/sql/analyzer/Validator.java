package org.geoquilt.sql.analyzer;

import java.util.IdentityHashMap;
import java.util.Map;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.validate.SqlAbstractConformance;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * Semantic analysis: Calcite's validator, which applies PostgreSQL's rules for names as soon as a
 * FROM is known.
 */
final class Validator extends SqlValidatorImpl {
  private static final SqlValidator.Config CONFIG =
      SqlValidator.Config.DEFAULT
          .withIdentifierExpansion(true)
          .withCallRewrite(false)
          .withTypeCoercionEnabled(false)
          .withConformance(new NoShorthand());

  private final NodeFactory nodes;
  private final FromColumns columns;
  private final FunctionalDependency keys;
  private final IdentityHashMap<SqlValidatorNamespace, SqlNode> items = new IdentityHashMap<>();

  Validator(
      SqlValidatorCatalogReader catalog,
      RelDataTypeFactory types,
      NodeFactory nodes,
      Map<TableName, SourceTable> tables) {
    super(SqlStdOperatorTable.instance(), catalog, types, CONFIG);
    this.nodes = nodes;
    columns = new FromColumns(this, nodes);
    keys = new FunctionalDependency(this, tables);
  }

  @Override
  protected void validateFrom(SqlNode node, RelDataType rowType, SqlValidatorScope scope) {
    super.validateFrom(node, rowType, scope);
    if (node.getKind() == SqlKind.AS) {
      items.put(getNamespace(node), node);
    }
  }

  FromColumns columns() {
    return columns;
  }

  /** A relation with its alias; null until it has been validated, which goes from left to right. */
  SqlNode itemOf(SqlValidatorNamespace relation) {
    return items.get(relation);
  }

  @Override
  protected void validateJoin(SqlJoin join, SqlValidatorScope scope) {
    SqlValidatorScope joinScope = getJoinScope(join);
    validateFrom(join.getLeft(), unknownType, joinScope);
    validateFrom(join.getRight(), unknownType, joinScope);
    columns.merge(join);
    if (join.getCondition() != null) {
      join.setOperand(FromColumns.CONDITION, expand(join.getCondition(), joinScope));
      validateWhereOrOn(joinScope, join.getCondition(), "ON");
    }
  }

  /** This is the first step after the FROM clause. */
  @Override
  protected void validateWhereClause(SqlSelect select) {
    boolean collated =
        nodes.collations().isCollated(select.getGroup()) || nodes.collations().isCollated(select);
    new SelectNames(
            select,
            columns.of(select.getFrom()),
            new OuterNames(getWhereScope(select), nodes),
            nodes.collations())
        .spellOut();
    keys.addDependentColumns(select, collated);
    super.validateWhereClause(select);
  }

  /** A column named {@code pi} or {@code user} is not one of Calcite's functions. */
  @Override
  public SqlCall makeNullaryCall(SqlIdentifier identifier) {
    return null;
  }

  /** Expressions are all of the one type. */
  @Override
  protected void inferUnknownTypes(RelDataType type, SqlValidatorScope scope, SqlNode node) {}

  /** Aliases and positions have been replaced by the time Calcite reads ORDER BY and GROUP BY. */
  private static final class NoShorthand extends SqlAbstractConformance {
    @Override
    public boolean isSortByAlias() {
      return false;
    }

    @Override
    public boolean isSortByOrdinal() {
      return false;
    }
  }
}
