package org.geoquilt.sql.parser;

import static org.geoquilt.sql.tree.NodeFactory.NOWHERE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Recursive descent over a whole query: WITH, set operations, VALUES, ORDER BY and LIMIT. It joins
 * the other grammars of queries.
 */
public final class QueryGrammar {
  private static final List<String> FIRST_WORDS = List.of("select", "values", "with", "table");
  private static final List<String> AFTER_A_QUERY =
      List.of("union", "intersect", "except", "order", "limit", "offset", "fetch", "for", ")");

  private static final String NESTED_RECURSION = "WITH RECURSIVE inside another query";

  private final Tokens tokens;
  private final NodeFactory nodes;
  private final ExpressionGrammar expressions;
  private final CallGrammar calls;
  private final FromGrammar relations;
  private WindowGrammar windows;
  private int queries;

  /** Whether the next WITH is that of a {@link #recursionInExpression}. */
  private boolean neverIterates;

  public QueryGrammar(Tokens tokens, NodeFactory nodes) {
    this.tokens = tokens;
    this.nodes = nodes;
    expressions = new ExpressionGrammar(tokens, nodes, new OperandGrammar(tokens, nodes, this));
    calls = new CallGrammar(tokens, nodes, this);
    relations = new FromGrammar(tokens, nodes, this);
    windows = new WindowGrammar(tokens, nodes, this);
  }

  static boolean atQuery(Tokens tokens) {
    return tokens.at("(") || FIRST_WORDS.stream().anyMatch(tokens::at);
  }

  /** Tells {@code ((SELECT 1) UNION ...)} from {@code ((SELECT 1) + 2)} and from a join. */
  static boolean atBracketedQuery(Tokens tokens) {
    int brackets = 0;
    while (tokens.peek(brackets).is("(")) {
      brackets++;
    }
    if (brackets == 0 || FIRST_WORDS.stream().noneMatch(tokens.peek(brackets)::is)) {
      return false;
    }
    for (int inner = 1; inner < Math.min(brackets, Tokens.MAX_DEPTH); inner++) {
      if (AFTER_A_QUERY.stream().noneMatch(tokens.peek(tokens.pastBrackets(inner))::is)) {
        return false;
      }
    }
    return true;
  }

  public SqlNode query() {
    return tokens.nested(
        () -> {
          WindowGrammar enclosing = windows;
          boolean outermost = queries++ == 0;
          List<SqlNode> named = tokens.accept("with") ? withItems(outermost) : List.of();
          SqlNode body = arranged(union());
          nodes
              .withNames()
              .subList(nodes.withNames().size() - named.size(), nodes.withNames().size())
              .clear();
          windows = enclosing;
          return named.isEmpty() ? body : new SqlWith(NOWHERE, NodeFactory.list(named), body);
        });
  }

  private List<SqlNode> withItems(boolean outermost) {
    boolean firstTermOnly = neverIterates;
    neverIterates = false;
    if (tokens.accept("recursive") && !outermost && !firstTermOnly) {
      throw SqlException.unsupported(NESTED_RECURSION);
    }
    return tokens.list(() -> withItem(firstTermOnly ? this::firstTerm : this::query));
  }

  /**
   * Reads a scalar subquery that begins with WITH RECURSIVE. It is refused only for a row that
   * needs its value, since drivers have one in a CASE branch for domains, of which there are none.
   * Its first terms give it a type.
   */
  SqlNode recursionInExpression(Supplier<SqlNode> subquery) {
    neverIterates = true;
    SqlNode refusal = nodes.function("unsupported", nodes.untyped(NESTED_RECURSION));
    return nodes.function("case", nodes.function("is_null", refusal), subquery.get());
  }

  private SqlNode firstTerm() {
    SqlNode term = intersection();
    while (!tokens.at(")") && !tokens.atEnd()) {
      tokens.skip();
    }
    return term;
  }

  private SqlNode withItem(Supplier<SqlNode> body) {
    tokens.deepen();
    SqlIdentifier name = NodeFactory.name(tokens.name());
    List<String> columns = tokens.optionalNames();
    tokens.expect("as");
    boolean fenced = !tokens.accept("not", "materialized") && tokens.accept("materialized");
    if (List.of("insert", "update", "delete").stream().anyMatch(tokens.peek(1)::is)) {
      throw SqlException.unsupported("a change of data in WITH");
    }
    SqlSelect query = nodes.withRowMarker(nodes.renamed(tokens.bracketed(body), columns));
    nodes.withNames().add(name.getSimple());
    query.setOffset(fenced ? nodes.number("0") : null);
    return new SqlWithItem(NOWHERE, name, null, query, SqlLiteral.createBoolean(false, NOWHERE));
  }

  private SqlNode union() {
    SqlNode left = intersection();
    while (tokens.atAny("union", "except")) {
      SqlOperator operator =
          tokens.next().is("union")
              ? byQuantifier(SqlStdOperatorTable.UNION, SqlStdOperatorTable.UNION_ALL)
              : byQuantifier(SqlStdOperatorTable.EXCEPT, SqlStdOperatorTable.EXCEPT_ALL);
      left = operator.createCall(NOWHERE, left, intersection());
    }
    return left;
  }

  private SqlNode intersection() {
    SqlNode left = simple();
    while (tokens.accept("intersect")) {
      left =
          byQuantifier(SqlStdOperatorTable.INTERSECT, SqlStdOperatorTable.INTERSECT_ALL)
              .createCall(NOWHERE, left, simple());
    }
    return left;
  }

  private SqlOperator byQuantifier(SqlOperator distinct, SqlOperator all) {
    tokens.deepen();
    return !tokens.accept("distinct") && tokens.accept("all") ? all : distinct;
  }

  private SqlNode simple() {
    if (tokens.at("(")) {
      SqlNode query = tokens.bracketed(this::query);
      boolean arrangedAgain = tokens.atAny("order", "limit", "offset", "fetch");
      return arrangedAgain || query instanceof SqlWith ? nodes.selectAllFrom(query) : query;
    }
    if (tokens.accept("table")) {
      nodes.noteAllColumns();
      return NodeFactory.selectAll(relations.table());
    }
    if (tokens.accept("values")) {
      return tokens.nested(this::values);
    }
    tokens.expect("select");
    windows = new WindowGrammar(tokens, nodes, this);
    return tokens.nested(new SelectGrammar(tokens, nodes, this, relations)::select);
  }

  /** VALUES is a SELECT of whole columns, so that Calcite does not make a union of its rows. */
  private SqlNode values() {
    List<List<SqlNode>> rows = tokens.list(() -> tokens.bracketed(() -> tokens.list(this::value)));
    int width = rows.getFirst().size();
    if (rows.stream().anyMatch(row -> row.size() != width)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
    }
    List<SqlNode> columns = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      int column = i;
      List<SqlNode> values = rows.stream().map(row -> row.get(column)).toList();
      SqlNode call = nodes.call(new CallMeaning.ValuesColumn(), values);
      columns.add(NodeFactory.as(call, "column" + (column + 1)));
    }
    SqlSelect select = NodeFactory.select(columns, null);
    return tokens.at("order") ? nodes.selectAllFrom(select) : select;
  }

  /** Planning has replaced each DEFAULT that is anything but NULL. */
  private SqlNode value() {
    SqlNode value = tokens.accept("default") ? nodes.untyped(null) : expression();
    if (value instanceof SqlIdentifier name && name.isStar()) {
      throw SqlException.unsupported("a star in VALUES");
    }
    return value;
  }

  private SqlNode arranged(SqlNode query) {
    if (!tokens.atAny("order", "limit", "offset", "fetch", "for")) {
      return query;
    }
    SqlSelect select = query instanceof SqlSelect plain ? plain : nodes.selectAllFrom(query);
    List<SqlNode> order = new ArrayList<>();
    optionalOrder().forEach(item -> order.add(item.toNode()));
    if (select.getOrderList() != null) {
      order.addAll(select.getOrderList());
    }
    select.setOrderBy(order.isEmpty() ? null : NodeFactory.list(order));
    select.setFetch(optionalLimit());
    if (tokens.accept("offset")) {
      select.setOffset(rowCount());
      tokens.acceptAny("row", "rows");
    }
    if (select.getFetch() == null) {
      select.setFetch(optionalLimit());
    }
    if (tokens.at("for")) {
      throw SqlException.unsupported("locking rows");
    }
    return select;
  }

  private SqlNode optionalLimit() {
    if (tokens.accept("limit")) {
      return tokens.accept("all") ? null : rowCount();
    }
    if (!tokens.accept("fetch", "first") && !tokens.accept("fetch", "next")) {
      return null;
    }
    SqlNode count = tokens.atAny("row", "rows") ? nodes.number("1") : rowCount();
    tokens.acceptAny("row", "rows");
    tokens.refuse("with", "ties");
    tokens.expect("only");
    return count;
  }

  /** Calcite does not validate this expression. */
  private SqlNode rowCount() {
    SqlNode count = expression();
    if (readsRows(count)) {
      throw SqlException.unsupported("a LIMIT or OFFSET that is not constant");
    }
    return count;
  }

  private static boolean readsRows(SqlNode node) {
    return !(node instanceof SqlCall call && call.getOperator() instanceof OpaqueOperator.Scalar)
        || call.getOperandList().stream().anyMatch(QueryGrammar::readsRows);
  }

  List<OrderItem> optionalOrder() {
    return tokens.accept("order", "by")
        ? tokens.list(() -> OrderItem.parse(expression(), tokens))
        : List.of();
  }

  /** The name of a query's first column, as far as the text tells. */
  static String firstHeading(SqlNode query) {
    return switch (query) {
      case SqlWith with -> firstHeading(with.body);
      case SqlSelect select ->
          !select.getSelectList().isEmpty()
                  && select.getSelectList().getFirst() instanceof SqlCall aliased
              ? aliased.<SqlIdentifier>operand(1).getSimple()
              : "?column?";
      default -> firstHeading(((SqlCall) query).operand(0));
    };
  }

  SqlNode expression() {
    return expressions.expression();
  }

  /** Consumes one expression. */
  public static void skipExpression(Tokens tokens) {
    new QueryGrammar(tokens, new NodeFactory()).expression();
  }

  SqlNode term() {
    return expressions.term();
  }

  CallGrammar calls() {
    return calls;
  }

  /** Those of the innermost SELECT. */
  WindowGrammar windows() {
    return windows;
  }
}
