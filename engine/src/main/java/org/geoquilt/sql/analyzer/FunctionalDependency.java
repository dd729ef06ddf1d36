package org.geoquilt.sql.analyzer;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.Collations;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;
import org.geoquilt.sql.tree.TableName;

/**
 * Functional dependency in GROUP BY: a query that groups by a table's primary key may use that
 * table's other columns.
 */
record FunctionalDependency(SqlValidator validator, Map<TableName, SourceTable> tables) {
  /**
   * Adds those that it uses to its GROUP BY, which then makes the same groups.
   *
   * @param collated whether a key may have had a COLLATE, which made it another than its column
   */
  void addDependentColumns(SqlSelect select, boolean collated) {
    SqlNodeList group = select.getGroup();
    if (group == null) {
      return;
    }
    Set<List<String>> grouped = inEverySet(group);
    Map<String, SourceTable> keyed = new HashMap<>();
    FromColumns.relationsOf(select.getFrom())
        .forEach(
            relation ->
                keyedBy(relation, grouped)
                    .ifPresent(table -> keyed.put(SqlValidatorUtil.alias(relation), table)));
    // A key of a grouping set must stay NULL in the sets that lack it.
    Set<List<String>> rolledUp =
        group.stream()
            .filter(item -> item.isA(SelectNames.SETS))
            .flatMap(sets -> keyColumns(sets, keyed))
            .filter(key -> !grouped.contains(key))
            .collect(Collectors.toSet());
    if ((collated && !rolledUp.isEmpty()) || isAlsoCollatedByDefault(rolledUp, group, keyed)) {
      throw SqlException.unsupported("COLLATE in grouping sets beside a primary key");
    }
    group.replaceAll(
        item -> item.isA(SelectNames.SETS) ? withOperands((SqlCall) item, keyed) : item);
    Stream.of(select.getSelectList(), select.getHaving(), select.getOrderList())
        .flatMap(clause -> unaggregatedColumns(clause, rolledUp))
        .filter(column -> keyed.containsKey(column.getFirst()))
        .filter(column -> !grouped.contains(column) && !rolledUp.contains(column))
        .distinct()
        .forEach(column -> group.add(NodeFactory.name(column.getFirst(), column.getLast())));
  }

  /** Such a key stands for its column only if the column is not a key itself. */
  private static boolean isAlsoCollatedByDefault(
      Set<List<String>> rolledUp, SqlNodeList group, Map<String, SourceTable> keyed) {
    Map<Boolean, Set<List<String>>> columns =
        keysOf(group)
            .collect(
                Collectors.partitioningBy(
                    FunctionalDependency::isCollatedByDefault,
                    Collectors.flatMapping(key -> keyColumns(key, keyed), Collectors.toSet())));
    return Sets.intersection(columns.get(true), columns.get(false)).stream()
        .anyMatch(rolledUp::contains);
  }

  private static Stream<SqlNode> keysOf(SqlNode keys) {
    return switch (keys) {
      case SqlNodeList list -> list.stream().flatMap(FunctionalDependency::keysOf);
      case SqlCall call when call.isA(SelectNames.SETS) || call.getKind() == SqlKind.ROW ->
          call.getOperandList().stream().flatMap(FunctionalDependency::keysOf);
      default -> Stream.of(keys);
    };
  }

  private static boolean isCollatedByDefault(SqlNode key) {
    return new CallMeaning.Function(Collations.BY_DEFAULT).equals(OpaqueOperator.meaningOf(key));
  }

  /** A set that has an idle cast gets its column too, for the query to use. */
  private static SqlNode withOperands(SqlCall sets, Map<String, SourceTable> keyed) {
    List<SqlNode> widened = new ArrayList<>();
    for (SqlNode set : sets.getOperandList()) {
      List<SqlNode> keys =
          new ArrayList<>(
              set.getKind() == SqlKind.ROW ? ((SqlCall) set).getOperandList() : List.of(set));
      Set<List<String>> named = inEverySet(set);
      boolean gains =
          keys.addAll(
              keyColumns(set, keyed)
                  .filter(column -> !named.contains(column))
                  .map(column -> NodeFactory.name(column.getFirst(), column.getLast()))
                  .toList());
      widened.add(gains ? SqlStdOperatorTable.ROW.createCall(NodeFactory.NOWHERE, keys) : set);
    }
    return sets.getOperator().createCall(NodeFactory.NOWHERE, widened);
  }

  /** The columns that are keys of all the grouping sets. */
  private static Set<List<String>> inEverySet(SqlNode keys) {
    return switch (keys) {
      case SqlIdentifier column -> Set.of(column.names);
      case SqlNodeList list ->
          list.stream().flatMap(key -> inEverySet(key).stream()).collect(Collectors.toSet());
      case SqlCall call when call.getKind() == SqlKind.ROW ->
          inEverySet(NodeFactory.list(call.getOperandList()));
      case SqlCall call when call.getKind() == SqlKind.GROUPING_SETS ->
          call.getOperandList().stream()
              .map(FunctionalDependency::inEverySet)
              .reduce((common, set) -> Set.copyOf(Sets.intersection(common, set)))
              .orElse(Set.of());
      default -> Set.of();
    };
  }

  /** Those of the keyed tables' columns that are keys of some grouping set. */
  private static Stream<List<String>> keyColumns(SqlNode keys, Map<String, SourceTable> keyed) {
    return switch (keys) {
      case SqlIdentifier column when keyed.containsKey(column.names.getFirst()) ->
          Stream.of(column.names);
      case SqlNodeList list -> list.stream().flatMap(key -> keyColumns(key, keyed));
      case SqlCall call when call.isA(SelectNames.SETS) || call.getKind() == SqlKind.ROW ->
          call.getOperandList().stream().flatMap(key -> keyColumns(key, keyed));
      case SqlCall call
          when OpaqueOperator.meaningOf(call) instanceof CallMeaning.Cast cast && !cast.ownKey() ->
          keyColumns(call.operand(0), keyed)
              .filter(name -> isIdle(cast, keyed.get(name.getFirst()), name.getLast()));
      case SqlCall call when isCollatedByDefault(call) -> keyColumns(call.operand(0), keyed);
      default -> Stream.empty();
    };
  }

  /** A cast that changes nothing is the same key as its operand. */
  private static boolean isIdle(CallMeaning.Cast cast, SourceTable table, String name) {
    return table.definitions().stream()
        .filter(column -> column.name().equals(name))
        .anyMatch(
            column -> column.type() == cast.type() && column.modifiers().equals(cast.modifiers()));
  }

  private Optional<SourceTable> keyedBy(SqlNode relation, Set<List<String>> grouped) {
    String alias = SqlValidatorUtil.alias(relation);
    return Optional.ofNullable(validator.getNamespace(relation).getTable())
        .map(table -> tables.get(TableName.ofKey(table.getQualifiedName().getLast())))
        .filter(table -> !table.key().isEmpty())
        .filter(
            table -> table.key().stream().allMatch(key -> grouped.contains(List.of(alias, key))));
  }

  /** A whole row keeps all its values in every set, which a row of the keys would not. */
  private static Stream<List<String>> unaggregatedColumns(
      SqlNode node, Set<List<String>> rolledUp) {
    return switch (node) {
      case SqlIdentifier column when column.names.size() == 2 ->
          Stream.of(
              List.of(TableName.ofKey(column.names.getFirst()).name(), column.names.getLast()));
      case SqlNodeList list -> list.stream().flatMap(item -> unaggregatedColumns(item, rolledUp));
      case SqlCall call
          when OpaqueOperator.meaningOf(call) instanceof CallMeaning.Aggregation aggregate
              && aggregate.takesFraction() ->
          unaggregatedColumns(call.operand(1), rolledUp);
      case SqlCall call when !(call.getOperator() instanceof OpaqueOperator.Aggregator) -> {
        List<List<String>> columns =
            call.getOperandList().stream()
                .flatMap(operand -> unaggregatedColumns(operand, rolledUp))
                .toList();
        if (OpaqueOperator.meaningOf(call) instanceof CallMeaning.Row row
            && !row.constructed()
            && columns.stream().anyMatch(rolledUp::contains)) {
          throw SqlException.unsupported("a whole row with a column that some grouping set lacks");
        }
        yield columns.stream();
      }
      case null, default -> Stream.empty();
    };
  }
}
