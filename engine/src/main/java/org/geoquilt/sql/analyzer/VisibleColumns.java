package org.geoquilt.sql.analyzer;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.util.SqlShuttle;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * A namespace: the columns that a FROM clause, or part of one, offers.
 *
 * @param unqualified what {@code *} stands for; a column of USING is there once
 * @param qualified those of each relation, all as {@code alias.column}
 * @param optional the aliases of the relations that an outer join may replace by NULLs
 */
record VisibleColumns(List<Named> unqualified, List<Named> qualified, Set<String> optional) {
  static final VisibleColumns NOTHING = new VisibleColumns(List.of(), List.of(), Set.of());

  /** A value, and the name by which the user knows it. */
  record Named(String name, SqlNode value) {}

  /** The column that a bare name means, if it means one of these. */
  Optional<Named> find(String name) {
    List<Named> found = unqualified.stream().filter(column -> column.name.equals(name)).toList();
    if (found.size() > 1) {
      throw ambiguous(name);
    }
    return found.stream().findFirst();
  }

  static SqlException ambiguous(String name) {
    return new SqlException(
        SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
  }

  /** Less the columns of some relations. */
  VisibleColumns without(Set<String> aliases) {
    Predicate<Named> kept = column -> !aliases.contains(aliasOf(column.value));
    return new VisibleColumns(
        unqualified.stream().filter(kept).toList(),
        qualified.stream().filter(kept).toList(),
        optional);
  }

  /** Of a column, or of one of the columns that USING has merged. */
  private static String aliasOf(SqlNode value) {
    return value instanceof SqlCall merged
        ? aliasOf(merged.operand(0))
        : ((SqlIdentifier) value).names.getFirst();
  }

  /** What {@code *} or {@code alias.*} stands for. */
  List<Named> star(SqlIdentifier star, OuterNames outer) {
    if (star.names.size() == 1) {
      return unqualified;
    }
    outer.noteMention(star);
    String alias = outer.shortened(star.names.getFirst());
    if (!columnsOf(alias).isEmpty()) {
      return columnsOf(alias);
    } else if (outer.columnsOf(alias).isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + alias + "\"");
    }
    return outer.columnsOf(alias).stream()
        .filter(name -> !ColumnNames.isHidden(name))
        .map(
            name -> new Named(ColumnNames.shown(name), outer.column(NodeFactory.name(alias, name))))
        .toList();
  }

  Stream<String> aliases() {
    return qualified.stream().map(column -> ((SqlIdentifier) column.value).names.getFirst());
  }

  /** Grouping by the side that a column of USING comes from lets the query use either. */
  static SqlNode unmerged(SqlNode key) {
    return OpaqueOperator.meaningOf(key) instanceof CallMeaning.Merged
        ? unmerged(((SqlCall) key).operand(0))
        : key;
  }

  private static boolean isStar(SqlNode node) {
    return node instanceof SqlIdentifier name && name.isStar();
  }

  private List<Named> columnsOf(String alias) {
    return qualified.stream()
        .filter(column -> ((SqlIdentifier) column.value).names.getFirst().equals(alias))
        .toList();
  }

  /**
   * An expression, or null, with bare names replaced by values, and other queries' columns marked.
   */
  SqlNode spellOut(SqlNode expression, OuterNames outer) {
    return expression == null ? null : expression.accept(new SpellingOut(outer));
  }

  private final class SpellingOut extends SqlShuttle {
    private final OuterNames outer;

    SpellingOut(OuterNames outer) {
      this.outer = outer;
    }

    @Override
    public SqlNode visit(SqlIdentifier identifier) {
      outer.noteMention(identifier);
      if (identifier.isStar() || namesRelation(identifier)) {
        return wholeRow(outer.shortened(identifier.names.getFirst()));
      }
      if (identifier.isSimple()) {
        return find(identifier.getSimple())
            .map(Named::value)
            .orElseGet(() -> outer.column(identifier));
      }
      String alias = outer.shortened(identifier.names.getFirst());
      SqlIdentifier column = NodeFactory.name(alias, identifier.names.getLast());
      return columnsOf(alias).isEmpty() ? outer.column(column) : column;
    }

    @Override
    public SqlNode visit(SqlCall call) {
      if (countsWholeRows(call)) {
        String alias = outer.shortened(call.<SqlIdentifier>operand(0).names.getFirst());
        return call.getOperator()
            .createCall(NodeFactory.NOWHERE, NodeFactory.name(alias, ColumnNames.ROW_ID));
      }
      if (OpaqueOperator.meaningOf(call) instanceof CallMeaning.Row
          && call.getOperandList().stream().anyMatch(VisibleColumns::isStar)) {
        return rowOfStars(call.getOperandList());
      }
      if (call.getKind() == SqlKind.GROUPING) {
        return call.getOperator()
            .createCall(
                NodeFactory.NOWHERE,
                call.getOperandList().stream().map(key -> unmerged(key.accept(this))).toList());
      }
      return call.getKind() == SqlKind.EXISTS ? call : super.visit(call);
    }

    /** In a row constructor, a star stands for its columns, and not for one value. */
    private SqlNode rowOfStars(List<SqlNode> items) {
      List<SqlNode> fields =
          items.stream()
              .flatMap(
                  item ->
                      isStar(item)
                          ? star((SqlIdentifier) item, outer).stream().map(Named::value)
                          : Stream.of(item.accept(this)))
              .toList();
      CallMeaning row = CallMeaning.Row.anonymous(fields.size());
      return new OpaqueOperator.Scalar(row.toString(), row).createCall(NodeFactory.NOWHERE, fields);
    }

    private SqlNode wholeRow(String alias) {
      List<Named> columns = star(NodeFactory.name(alias).plusStar(), outer);
      if (outer.isScalar(alias)) {
        return columns.getFirst().value();
      }
      List<SqlNode> operands = new ArrayList<>(columns.stream().map(Named::value).toList());
      if (optional.contains(alias)
          || (columnsOf(alias).isEmpty() && outer.columnsOf(alias).contains(ColumnNames.ROW_ID))) {
        operands.add(visit(NodeFactory.name(alias, ColumnNames.ROW_ID)));
      }
      List<String> names =
          outer
              .fieldsOfRenamedTable(alias)
              .map(fields -> fields.subList(0, columns.size()))
              .orElse(columns.stream().map(Named::name).toList());
      CallMeaning row = new CallMeaning.Row(names, operands.size() > columns.size(), false);
      return new OpaqueOperator.Scalar(row.toString(), row)
          .createCall(NodeFactory.NOWHERE, operands);
    }

    /** {@code count(t.*)} and {@code count(t)} count the rows in which an outer join matched t. */
    private boolean countsWholeRows(SqlCall call) {
      return new CallMeaning.Aggregation("count", 1, false, false, List.of())
              .equals(OpaqueOperator.meaningOf(call))
          && call.operand(0) instanceof SqlIdentifier row
          && (row.isStar() || namesRelation(row))
          && optional.contains(outer.shortened(row.names.getFirst()))
          && !outer.isScalar(row.names.getFirst());
    }

    /** A column of any query goes before a relation of the same name. */
    private boolean namesRelation(SqlIdentifier name) {
      return name.isSimple()
          && find(name.getSimple()).isEmpty()
          && !outer.hasColumn(name)
          && !outer.columnsOf(name.getSimple()).isEmpty();
    }
  }
}
