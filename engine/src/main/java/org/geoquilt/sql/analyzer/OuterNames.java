package org.geoquilt.sql.analyzer;

import java.util.List;
import java.util.Optional;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.validate.SqlNameMatchers;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.geoquilt.sql.tree.ColumnAliases;
import org.geoquilt.sql.tree.ColumnNames;

/**
 * Resolution of correlated names: Calcite's look-up of names, which goes on from a query to those
 * around it.
 */
record OuterNames(SqlValidatorScope scope) {
  /** Those of the nearest relation of this name, hidden ones included; none if there is no such. */
  List<String> columnsOf(String alias) {
    return relation(alias).map(found -> found.getRowType().getFieldNames()).orElse(List.of());
  }

  /** If the relation is a table with column aliases, the names that its row type keeps. */
  Optional<List<String>> fieldsOfRenamedTable(String alias) {
    SqlNode node = relation(alias).map(SqlValidatorNamespace::getNode).orElse(null);
    if (node instanceof SqlSelect marked
        && !(node instanceof ColumnAliases)
        && columnsOf(alias).contains(ColumnNames.ROW_ID)) {
      node = SqlUtil.stripAs(marked.getFrom());
    }
    if (!(node instanceof ColumnAliases renaming)) {
      return Optional.empty();
    }
    SqlValidatorNamespace source = scope.getValidator().getNamespace(renaming.getFrom());
    return Optional.ofNullable(source.getTable())
        .filter(table -> !table.unwrap(UntypedTable.class).source.recursive())
        .map(table -> table.getRowType().getFieldNames());
  }

  private Optional<SqlValidatorNamespace> relation(String alias) {
    SqlValidatorScope.ResolvedImpl found = new SqlValidatorScope.ResolvedImpl();
    scope.resolve(List.of(alias), SqlNameMatchers.withCaseSensitive(true), false, found);
    return found.count() == 1 ? Optional.of(found.only().namespace) : Optional.empty();
  }

  boolean hasColumn(SqlIdentifier name) {
    try {
      return scope.fullyQualify(name).identifier.names.size() > 1;
    } catch (CalciteException _) {
      return false;
    }
  }
}
