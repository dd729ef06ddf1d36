package org.geoquilt.sql.analyzer;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.util.Litmus;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.analyzer.VisibleColumns.Named;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.Collations;
import org.geoquilt.sql.tree.ColumnAliases;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Star expansion and alias resolution: replaces the stars, aliases and positions of one SELECT by
 * what PostgreSQL takes them to mean. ORDER BY prefers an output column and GROUP BY an input
 * column, and inside an expression only input columns count.
 */
final class SelectNames {
  private static final int MAX_COLUMNS = 1664;

  private static final List<SqlKind> AROUND_KEYS =
      List.of(
          SqlKind.DESCENDING,
          SqlKind.NULLS_FIRST,
          SqlKind.NULLS_LAST,
          SqlKind.ROLLUP,
          SqlKind.CUBE,
          SqlKind.GROUPING_SETS,
          SqlKind.ROW);

  static final Set<SqlKind> SETS = Set.of(SqlKind.ROLLUP, SqlKind.CUBE, SqlKind.GROUPING_SETS);

  private final SqlSelect select;
  private final VisibleColumns inputs;
  private final OuterNames outer;
  private final List<Named> outputs = new ArrayList<>();

  /** The outputs' values before any was wrapped. */
  private final List<SqlNode> written = new ArrayList<>();

  /** The positions of the outputs that GROUP BY has named. */
  private final Set<Integer> grouped = new HashSet<>();

  private final Set<Integer> distinguished = new HashSet<>();

  private final Collations collations;

  /** The outputs' values as they were parsed, which is how their collations are known. */
  private final List<SqlNode> parsed = new ArrayList<>();

  private final List<SqlNode> parsedKeys = new ArrayList<>();

  SelectNames(SqlSelect select, VisibleColumns inputs, OuterNames outer, Collations collations) {
    this.collations = collations;
    this.outer = outer;
    this.select = select;
    this.inputs = inputs;
  }

  void spellOut() {
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlCall aliased) {
        String name = aliased.<SqlIdentifier>operand(1).getSimple();
        parsed.add(aliased.operand(0));
        outputs.add(new Named(name, expand(aliased.operand(0))));
      } else if (select.getFrom() == null && ((SqlIdentifier) item).names.size() == 1) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
      } else {
        List<Named> columns = inputs.star((SqlIdentifier) item, outer);
        columns.forEach(column -> parsed.add(VisibleColumns.unmerged(column.value())));
        outputs.addAll(columns);
      }
      if (outputs.size() > MAX_COLUMNS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a select list can have at most " + MAX_COLUMNS + " entries");
      }
    }
    if (select instanceof ColumnAliases renaming) {
      rename(renaming.names());
    }
    if (outputs.isEmpty()) {
      parsed.add(SqlLiteral.createBoolean(true, NodeFactory.NOWHERE));
      outputs.add(new Named(ColumnNames.PLACEHOLDER, parsed.getFirst()));
    }
    outputs.forEach(output -> written.add(output.value()));
    SqlNode group = mapKeys(select.getGroup(), this::groupKey);
    if (group != null && hasSets() && collations.isNamed()) {
      checkCollations();
    }
    if (grouped.stream().anyMatch(this::repeatsButForCasts)) {
      group = mapKeys(group, SelectNames::asOwnKey);
    }
    select.setGroupBy(SetExpansion.of((SqlNodeList) group));
    for (int i = 0; i < outputs.size(); i++) {
      if (collations.reachesResult(parsed.get(i))) {
        outputs.set(i, new Named(outputs.get(i).name(), collated(outputs.get(i).value())));
      }
    }
    if (select.getOrderList() != null) {
      select.getOrderList().forEach(this::shareWithDistinctOn);
    }
    SqlNodeList order = (SqlNodeList) mapKeys(select.getOrderList(), this::orderKey);
    replaceSelectList();
    select.setWhere(expand(select.getWhere()));
    select.setHaving(expand(select.getHaving()));

    select.setOrderBy(order);
  }

  private static SqlNode collated(SqlNode value) {
    if (OpaqueOperator.meaningOf(value) instanceof CallMeaning.ValuesColumn) {
      List<SqlNode> rows =
          ((SqlCall) value).getOperandList().stream().map(SelectNames::collated).toList();
      return ((SqlCall) value).getOperator().createCall(NodeFactory.NOWHERE, rows);
    }
    return new OpaqueOperator.Scalar(Collations.BY_C, new CallMeaning.Function(Collations.BY_C))
        .createCall(NodeFactory.NOWHERE, value);
  }

  private SqlNode expand(SqlNode expression) {
    return inputs.spellOut(expression, outer);
  }

  private void rename(List<String> names) {
    if (names.size() > outputs.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "a relation has "
              + outputs.size()
              + " columns available but "
              + names.size()
              + " columns specified");
    }
    for (int i = 0; i < names.size(); i++) {
      outputs.set(i, new Named(names.get(i), outputs.get(i).value()));
    }
  }

  /** In place, because the validator already holds the list. */
  private void replaceSelectList() {
    List<String> names = outputs.stream().map(Named::name).toList();
    SqlNodeList items = select.getSelectList();
    items.clear();
    for (Named output : outputs) {
      boolean repeats = Collections.frequency(names, output.name()) > 1;
      String name =
          repeats ? ColumnNames.distinguished(output.name(), items.size()) : output.name();
      items.add(NodeFactory.as(output.value(), name));
    }
  }

  private static long countKeys(SqlNode node) {
    List<SqlNode> inner =
        switch (node) {
          case SqlNodeList list -> list;
          case SqlCall call when AROUND_KEYS.contains(call.getKind()) -> call.getOperandList();
          default -> null;
        };
    return inner == null ? 1 : inner.stream().mapToLong(SelectNames::countKeys).sum();
  }

  private static SqlNode mapKeys(SqlNode node, UnaryOperator<SqlNode> rewrite) {
    if (node instanceof SqlNodeList list) {
      if (Math.max(list.size(), countKeys(list)) > MAX_COLUMNS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a query can sort or group by at most " + MAX_COLUMNS + " keys");
      }
      return NodeFactory.list(list.stream().map(item -> mapKeys(item, rewrite)).toList());
    }
    if (node instanceof SqlCall call
        && (AROUND_KEYS.contains(call.getKind()) || isDistinctOn(call))) {
      List<SqlNode> keys = call.getOperandList().stream().map(k -> mapKeys(k, rewrite)).toList();
      return isDistinctOn(call) && isDistinctOn(keys.getFirst())
          ? keys.getFirst()
          : call.getOperator().createCall(NodeFactory.NOWHERE, keys);
    }
    return node == null ? null : rewrite.apply(node);
  }

  private SqlNode groupKey(SqlNode key) {
    boolean input =
        key instanceof SqlIdentifier name
            && name.isSimple()
            && inputs.find(name.getSimple()).isPresent();
    int position = input ? -1 : outputPosition(key, "GROUP BY");
    if (position < 0) {
      parsedKeys.add(key);
      return VisibleColumns.unmerged(expand(key));
    }
    // Two outputs are two keys even if they are equal, and a grouping set may have only one.
    if (hasSets()
        && grouped.add(position)
        && grouped.stream().anyMatch(other -> other != position && areEqual(other, position))) {
      distinguish(position);
    }
    parsedKeys.add(parsed.get(position));
    return VisibleColumns.unmerged(ownValue(position));
  }

  private boolean hasSets() {
    return select.getGroup().stream().anyMatch(each -> each.isA(SETS));
  }

  private void checkCollations() {
    CollatedKeys keys = new CollatedKeys(collations, this::expand);
    parsedKeys.forEach(keys::addKey);
    parsed.forEach(keys::checkUse);
    keys.checkUse(select.getHaving());
    mapKeys(
        select.getOrderList(),
        key -> {
          keys.checkUse(outputPosition(key, "ORDER BY") < 0 ? key : null);
          return key;
        });
  }

  /** Such an output is another key than the earlier one, even if the casts change nothing. */
  private boolean repeatsButForCasts(int position) {
    SqlNode value = uncast(written.get(position));
    return written.subList(0, position).stream()
        .anyMatch(earlier -> uncast(earlier).equalsDeep(value, Litmus.IGNORE));
  }

  static SqlNode uncast(SqlNode value) {
    return OpaqueOperator.meaningOf(value) instanceof CallMeaning.Cast
        ? uncast(((SqlCall) value).operand(0))
        : value;
  }

  /** The operator keeps its name, so the key still matches the same cast in other clauses. */
  private static SqlNode asOwnKey(SqlNode key) {
    return key instanceof SqlCall call
            && OpaqueOperator.meaningOf(call) instanceof CallMeaning.Cast cast
        ? new OpaqueOperator.Scalar(
                call.getOperator().getName(),
                new CallMeaning.Cast(cast.type(), cast.modifiers(), true))
            .createCall(NodeFactory.NOWHERE, call.getOperandList())
        : key;
  }

  private SqlNode orderKey(SqlNode key) {
    int position = orderedOutput(key);
    return position < 0 ? expand(key) : ownValue(position);
  }

  /**
   * The output that a key names or numbers, or else the first that is the same volatile call. Under
   * DISTINCT a key must be an output, which may since have been given its collation.
   */
  private int orderedOutput(SqlNode key) {
    int position = outputPosition(key, "ORDER BY");
    if (position >= 0 || !(isVolatile(key) || (select.isDistinct() && collations.isNamed()))) {
      return position;
    }
    SqlNode value = expand(key);
    return Iterables.indexOf(written, output -> output.equalsDeep(value, Litmus.IGNORE));
  }

  /**
   * A key of DISTINCT ON is computed apart from the outputs, unless it is one. Chance would show
   * that.
   */
  private void shareWithDistinctOn(SqlNode key) {
    int position = isDistinctOn(key) ? orderedOutput(((SqlCall) key).operand(0)) : -1;
    if (position >= 0 && isVolatile(written.get(position)) && !isDistinctOn(ownValue(position))) {
      wrap(position, ((SqlCall) key).getOperator());
    }
  }

  /**
   * Calcite takes a key for the first output that equals it, which chance may make another value.
   */
  private SqlNode ownValue(int position) {
    if (isVolatile(written.get(position))
        && IntStream.range(0, position).anyMatch(earlier -> areEqual(earlier, position))) {
      distinguish(position);
    }
    return outputs.get(position).value();
  }

  /** Makes an output equal no other, unless that has been done. */
  private void distinguish(int position) {
    if (distinguished.add(position)) {
      wrap(
          position,
          new OpaqueOperator.Scalar("copy" + position, new CallMeaning.Function("coalesce")));
    }
  }

  private void wrap(int position, SqlOperator operator) {
    Named output = outputs.get(position);
    outputs.set(
        position,
        new Named(output.name(), operator.createCall(NodeFactory.NOWHERE, output.value())));
  }

  private static boolean isDistinctOn(SqlNode node) {
    return OpaqueOperator.meaningOf(node) instanceof CallMeaning.DistinctOn;
  }

  private static boolean isVolatile(SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> list.stream().anyMatch(SelectNames::isVolatile);
      case SqlCall call ->
          (OpaqueOperator.meaningOf(call) instanceof CallMeaning.Function function
                  && function.isVolatile())
              || call.getOperandList().stream().anyMatch(SelectNames::isVolatile);
      case null, default -> false;
    };
  }

  /** Of the output that a key names or numbers; -1 if it does neither. */
  private int outputPosition(SqlNode key, String clause) {
    if (OpaqueOperator.meaningOf(key) instanceof CallMeaning.Literal literal) {
      if (literal.value().type() != Type.INTEGER) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
      }
      return numbered((Long) literal.value().value(), clause);
    }
    if (!(key instanceof SqlIdentifier name && name.isSimple())) {
      return -1;
    }
    List<Integer> found =
        IntStream.range(0, outputs.size())
            .filter(i -> outputs.get(i).name().equals(name.getSimple()))
            .boxed()
            .toList();
    if (found.stream().anyMatch(position -> !areEqual(position, found.getFirst()))) {
      throw new SqlException(SqlState.AMBIGUOUS_COLUMN, clause + " \"" + name + "\" is ambiguous");
    }
    return found.isEmpty() ? -1 : found.getFirst();
  }

  private boolean areEqual(int output, int other) {
    return written.get(output).equalsDeep(written.get(other), Litmus.IGNORE);
  }

  private int numbered(long position, String clause) {
    if (position < 1 || position > outputs.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          clause + " position " + position + " is not in select list");
    }
    return (int) position - 1;
  }
}
