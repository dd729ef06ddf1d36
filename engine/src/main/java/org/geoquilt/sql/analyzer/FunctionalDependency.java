package org.geoquilt.sql.analyzer;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorTable;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;
import org.geoquilt.sql.tree.TableName;

/**
 * Functional dependency in GROUP BY: a query that groups by a table's primary key may use that
 * table's other columns.
 */
record FunctionalDependency(SqlValidator validator, Map<TableName, SourceTable> tables) {
  /** Adds those that it uses to its GROUP BY, which then makes the same groups. */
  void addDependentColumns(SqlSelect select) {
    SqlNodeList group = select.getGroup();
    if (group == null) {
      return;
    }
    List<List<String>> grouped =
        group.stream()
            .filter(SqlIdentifier.class::isInstance)
            .<List<String>>map(key -> ((SqlIdentifier) key).names)
            .toList();
    Set<String> aliases =
        relations(select.getFrom())
            .filter(relation -> isKeyed(relation, grouped))
            .map(SqlValidatorUtil::alias)
            .collect(Collectors.toSet());
    Stream.of(select.getSelectList(), select.getHaving(), select.getOrderList())
        .flatMap(FunctionalDependency::unaggregatedColumns)
        .filter(
            column ->
                column.size() == 2
                    && aliases.contains(column.getFirst())
                    && !grouped.contains(column))
        .distinct()
        .forEach(column -> group.add(NodeFactory.name(column.getFirst(), column.getLast())));
  }

  private static Stream<SqlNode> relations(SqlNode from) {
    return from instanceof SqlJoin join
        ? Stream.concat(relations(join.getLeft()), relations(join.getRight()))
        : Stream.ofNullable(from);
  }

  private boolean isKeyed(SqlNode relation, List<List<String>> grouped) {
    SqlValidatorTable table = validator.getNamespace(relation).getTable();
    List<String> key =
        table == null
            ? List.of()
            : tables.get(TableName.ofKey(table.getQualifiedName().getLast())).key();
    return !key.isEmpty()
        && key.stream()
            .allMatch(
                column -> grouped.contains(List.of(SqlValidatorUtil.alias(relation), column)));
  }

  private static Stream<List<String>> unaggregatedColumns(SqlNode node) {
    return switch (node) {
      case SqlIdentifier column when column.names.size() == 2 ->
          Stream.of(
              List.of(TableName.ofKey(column.names.getFirst()).name(), column.names.getLast()));
      case SqlNodeList list -> list.stream().flatMap(FunctionalDependency::unaggregatedColumns);
      case SqlCall call when !(call.getOperator() instanceof OpaqueOperator.Aggregator) ->
          call.getOperandList().stream().flatMap(FunctionalDependency::unaggregatedColumns);
      case null, default -> Stream.empty();
    };
  }
}
