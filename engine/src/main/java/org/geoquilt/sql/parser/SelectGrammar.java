package org.geoquilt.sql.parser;

import static org.geoquilt.sql.tree.NodeFactory.NOWHERE;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.geoquilt.data.format.Keywords;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * The grammar of a query block, from SELECT to HAVING and WINDOW. Every item but a star gets an
 * alias.
 */
final class SelectGrammar {
  /** Each such key can double the number of groupings, and each grouping reads the input. */
  private static final int MAX_KEYS_IN_SETS = 10;

  private static final String[] AFTER_THE_LIST =
      "from where group having window order limit offset fetch for union intersect except on returning with )"
          .split(" ");

  private final Tokens tokens;
  private final NodeFactory nodes;
  private final QueryGrammar queries;
  private final FromGrammar relations;
  private int keysInSets;

  SelectGrammar(Tokens tokens, NodeFactory nodes, QueryGrammar queries, FromGrammar relations) {
    this.tokens = tokens;
    this.nodes = nodes;
    this.queries = queries;
    this.relations = relations;
  }

  SqlSelect select() {
    List<SqlNode> distinctOn =
        tokens.accept("distinct", "on")
            ? tokens.bracketed(() -> tokens.list(this::distinctKey))
            : List.of();
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    int listStart = nodes.parameters().count();
    List<Supplier<List<SqlNode>>> items = items();
    int listEnd = nodes.parameters().count();
    if (items.isEmpty() && (distinct || !distinctOn.isEmpty())) {
      throw tokens.unexpected();
    }

    SqlNode from = tokens.accept("from") ? relations.from() : null;
    SqlSelect select =
        NodeFactory.select(items.stream().flatMap(item -> item.get().stream()).toList(), from);
    nodes.parameters().postpone(listStart, listEnd);
    if (distinct) {
      select.setOperand(0, NodeFactory.list(List.of(SqlSelectKeyword.DISTINCT.symbol(NOWHERE))));
    }
    select.setWhere(tokens.accept("where") ? queries.expression() : null);
    select.setGroupBy(
        tokens.accept("group", "by") ? NodeFactory.list(tokens.list(this::group)) : null);
    select.setHaving(tokens.accept("having") ? queries.expression() : null);
    queries.windows().definitions();
    select.setOrderBy(distinctOn.isEmpty() ? null : NodeFactory.list(distinctOn));
    nodes.parameters().noteList(listStart, listEnd);
    return select;
  }

  private SqlNode distinctKey() {
    return nodes.call(new CallMeaning.DistinctOn(), List.of(queries.expression()));
  }

  /** The fields of a column's record are known only once FROM has been read. */
  private List<Supplier<List<SqlNode>>> items() {
    return tokens.atEnd() || tokens.atAny(AFTER_THE_LIST) ? List.of() : tokens.list(this::item);
  }

  private Supplier<List<SqlNode>> item() {
    if (tokens.accept("*")) {
      nodes.noteAllColumns();
      return () -> List.of(SqlIdentifier.star(NOWHERE));
    }
    int start = tokens.position();
    SqlNode value = queries.expression();
    if (value instanceof SqlIdentifier columns && columns.isStar()) {
      return () -> List.of(value);
    }
    if (tokens.accept(".", "*")) {
      return () -> fields(value);
    }
    Token next = tokens.peek();
    boolean labelled =
        tokens.accept("as")
            || next.kind() == Kind.QUOTED_NAME
            || (next.kind() == Kind.WORD && Keywords.mayLabelWithoutAs(next.text()));
    String heading = labelled ? tokens.label() : nodes.headingOf(value);
    if (!labelled) {
      nodes.mentions().noteHeading(start, tokens.position(), heading);
    }
    return () -> {
      nodes.noteColumn(heading, value);
      return List.of(NodeFactory.as(value, heading));
    };
  }

  private List<SqlNode> fields(SqlNode record) {
    List<SqlNode> fields =
        record instanceof SqlIdentifier column
            ? nodes.fieldsOfColumn(column)
            : nodes.fields(nodes.headingOf(record), record);
    if (fields.isEmpty()) {
      throw SqlException.unsupported("expanding anything but a function's record with .*");
    }
    return fields;
  }

  private SqlNode group() {
    if (tokens.accept("(", ")")) {
      return NodeFactory.list(List.of());
    }
    if (tokens.accept("grouping", "sets")) {
      return groups(SqlStdOperatorTable.GROUPING_SETS);
    }
    if (tokens.at("rollup", "(") || tokens.at("cube", "(")) {
      return groups(
          tokens.next().is("cube") ? SqlStdOperatorTable.CUBE : SqlStdOperatorTable.ROLLUP);
    }
    // Only brackets without the word ROW make a list of keys.
    boolean isValue = tokens.at("row", "(");
    SqlNode key = queries.expression();
    return !isValue && OpaqueOperator.meaningOf(key) instanceof CallMeaning.Row
        ? SqlStdOperatorTable.ROW.createCall(NOWHERE, ((SqlCall) key).getOperandList())
        : key;
  }

  private SqlNode groups(SqlOperator operator) {
    List<SqlNode> groups = tokens.bracketed(() -> tokens.list(this::group));
    keysInSets += groups.size();
    if (keysInSets > MAX_KEYS_IN_SETS) {
      throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "too many grouping sets");
    }
    return operator.createCall(
        NOWHERE, groups.stream().flatMap(group -> unnested(group, operator)).toList());
  }

  /** Grouping sets within grouping sets are as if they were written in their place. */
  private static Stream<SqlNode> unnested(SqlNode group, SqlOperator around) {
    return group.getKind() == SqlKind.GROUPING_SETS && around.kind == SqlKind.GROUPING_SETS
        ? ((SqlCall) group).getOperandList().stream()
        : Stream.of(group);
  }
}
