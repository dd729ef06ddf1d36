package org.geoquilt.sql.analyzer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.ColumnAliases;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;
import org.geoquilt.sql.tree.TableName;

/**
 * Hoisting of outer aggregates: moves each aggregate to the query that it belongs to, which SQL
 * defines as the innermost one whose columns it reads (PostgreSQL's {@code agglevelsup}). In the
 * subquery where it was written it is a constant. This precedes validation, since Calcite decides
 * at once which queries aggregate.
 */
final class AggregateLevels {
  private final NodeFactory nodes;
  private final Map<String, List<String>> tables = new HashMap<>();

  /** The queries around the node that is being visited, the outermost first. */
  private final List<Level> levels = new ArrayList<>();

  private int hoisted;

  /**
   * A query.
   *
   * @param relations the names of the columns in its FROM clause, by alias
   * @param unaliased the tables there that go by their own names, and so may have a schema before
   *     them
   * @param received the aggregates that its current subquery has given up, by number
   */
  private record Level(
      Map<String, List<String>> relations, Set<String> unaliased, Map<Integer, SqlNode> received) {
    boolean hasRelation(SqlIdentifier name) {
      String first = name.names.getFirst();
      return relations.containsKey(first) || unaliased.contains(TableName.ofKey(first).name());
    }

    boolean hasColumn(SqlIdentifier name) {
      return name.isSimple()
          && relations.values().stream().anyMatch(columns -> columns.contains(name.getSimple()));
    }
  }

  AggregateLevels(NodeFactory nodes, Map<TableName, SourceTable> sources) {
    this.nodes = nodes;
    sources.forEach((name, source) -> tables.put(name.key(), source.columns()));
  }

  /** Changes the query in place. */
  void resolve(SqlNode query) {
    visit(query, new BitSet());
  }

  /** Returns what takes the node's place, and adds the levels that it reads to a set. */
  private SqlNode visit(SqlNode node, BitSet read) {
    switch (node) {
      case SqlIdentifier name -> {
        // A column of any query goes before a relation of the same name.
        boolean isColumn = levels.stream().anyMatch(level -> level.hasColumn(name));
        IntStream.range(0, levels.size())
            .filter(i -> isColumn ? levels.get(i).hasColumn(name) : levels.get(i).hasRelation(name))
            .max()
            .ifPresent(read::set);
      }
      case SqlNodeList list -> list.replaceAll(item -> visit(item, read));
      case SqlWith with -> within(with, () -> visit(with.body, read), item -> visit(item, read));
      case SqlSelect select -> visitSelect(select, read);
      case SqlCall call -> {
        return visitCall(call, read);
      }
      case null, default -> {}
    }
    return node;
  }

  private void visitSelect(SqlSelect select, BitSet read) {
    Level level = new Level(new LinkedHashMap<>(), new HashSet<>(), new HashMap<>());
    levels.add(level);
    visitFrom(select.getFrom(), level, read);
    select.setWhere(visit(select.getWhere(), read));
    select.setHaving(visit(select.getHaving(), read));
    Stream.of(select.getSelectList(), select.getGroup(), select.getOrderList())
        .forEach(list -> visit(list, read));
    levels.removeLast();
    read.clear(levels.size());
  }

  private void visitFrom(SqlNode from, Level level, BitSet read) {
    if (from instanceof SqlJoin join) {
      visitFrom(join.getLeft(), level, read);
      visitFrom(join.getRight(), level, read);
      join.setOperand(FromColumns.CONDITION, visit(join.getCondition(), read));
    } else if (from instanceof SqlCall aliased) {
      SqlNode relation = aliased.operand(0);
      if (relation.getKind() == SqlKind.LATERAL) {
        visit(relation, read);
      } else if (!(relation instanceof SqlIdentifier)) {
        levels.removeLast();
        visit(relation, read);
        levels.add(level);
      }
      level.relations.putAll(relations(from));
      if (nodes.isUnaliased(from)) {
        level.unaliased.add(aliased.<SqlIdentifier>operand(1).getSimple());
      }
    }
    if (!level.received.isEmpty()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "aggregate functions are not allowed in FROM clause of their own query level");
    }
  }

  private SqlNode visitCall(SqlCall call, BitSet read) {
    Checkpoint.pass();
    BitSet own = new BitSet();
    int firstInside = hoisted;
    int operands = call.getKind() == SqlKind.AS ? 1 : call.operandCount();
    for (int i = 0; i < operands; i++) {
      SqlNode replacement = visit(call.operand(i), own);
      if (!Objects.equals(replacement, call.operand(i))) {
        call.setOperand(i, replacement);
      }
    }
    read.or(own);
    CallMeaning meaning = OpaqueOperator.meaningOf(call);
    boolean aggregates =
        meaning instanceof CallMeaning.Aggregation || call.getKind() == SqlKind.GROUPING;
    if (aggregates && !own.isEmpty() && own.length() < levels.size()) {
      Map<Integer, SqlNode> received = levels.get(own.length() - 1).received;
      if (received.keySet().stream().anyMatch(number -> number >= firstInside)) {
        throw new SqlException(
            SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
      }
      received.put(hoisted, call);
      return nodes.call(new CallMeaning.OuterAggregate(hoisted++), List.of());
    }
    return meaning instanceof CallMeaning.Subquery ? withReceived(call) : call;
  }

  private SqlNode withReceived(SqlNode subquery) {
    Map<Integer, SqlNode> received = levels.getLast().received;
    SqlNode wrapped = subquery;
    for (Map.Entry<Integer, SqlNode> each : received.entrySet()) {
      wrapped =
          nodes.call(
              new CallMeaning.HoistedAggregate(each.getKey()), List.of(each.getValue(), wrapped));
    }
    received.clear();
    return wrapped;
  }

  private Map<String, List<String>> relations(SqlNode from) {
    Map<String, List<String>> relations = new LinkedHashMap<>();
    if (from instanceof SqlJoin join) {
      relations.putAll(relations(join.getLeft()));
      relations.putAll(relations(join.getRight()));
    } else if (from instanceof SqlCall aliased) {
      relations.put(aliased.<SqlIdentifier>operand(1).getSimple(), columns(aliased.operand(0)));
    }
    return relations;
  }

  private List<String> columns(SqlNode relation) {
    return switch (relation) {
      case SqlIdentifier table -> tables.getOrDefault(table.getSimple(), List.of());
      case SqlWith with -> within(with, () -> columns(with.body), _ -> {});
      case SqlSelect select -> outputs(select);
      default -> columns(((SqlCall) relation).<SqlNode>operand(0));
    };
  }

  private List<String> outputs(SqlSelect select) {
    Map<String, List<String>> relations = relations(select.getFrom());
    List<String> names = new ArrayList<>();
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlIdentifier star) {
        relations.forEach(
            (alias, columns) ->
                names.addAll(
                    star.names.size() == 1 || star.names.getFirst().equals(alias)
                        ? columns
                        : List.of()));
      } else {
        names.add(((SqlCall) item).<SqlIdentifier>operand(1).getSimple());
      }
    }
    List<String> given = select instanceof ColumnAliases renaming ? renaming.names() : List.of();
    return Stream.concat(given.stream(), names.stream().skip(given.size())).distinct().toList();
  }

  /**
   * Does something with the names of a WITH in scope, and another thing for each of its queries.
   */
  private <T> T within(SqlWith with, Supplier<T> body, Consumer<SqlNode> eachQuery) {
    Map<String, List<String>> outside = new HashMap<>(tables);
    for (SqlNode node : with.withList) {
      SqlWithItem item = (SqlWithItem) node;
      eachQuery.accept(item.query);
      tables.put(item.name.getSimple(), columns(item.query));
    }
    T result = body.get();
    tables.clear();
    tables.putAll(outside);
    return result;
  }
}
