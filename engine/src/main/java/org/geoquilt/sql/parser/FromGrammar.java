package org.geoquilt.sql.parser;

import static org.geoquilt.sql.tree.NodeFactory.NOWHERE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.raster.RasterStatistics;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.LateralJoin;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TableReference;

/** The grammar of FROM. Every relation in it gets an alias, and a comma binds looser than JOIN. */
final class FromGrammar {
  private static final String ORDINALITY = "ordinality";

  private final Tokens tokens;
  private final NodeFactory nodes;
  private final QueryGrammar queries;
  private final Set<SqlNode> marked = Collections.newSetFromMap(new IdentityHashMap<>());

  FromGrammar(Tokens tokens, NodeFactory nodes, QueryGrammar queries) {
    this.tokens = tokens;
    this.nodes = nodes;
    this.queries = queries;
  }

  SqlNode from() {
    SqlNode from = joined(relation());
    while (tokens.accept(",")) {
      tokens.deepen();
      from = afterComma(from);
    }
    return from;
  }

  /**
   * A lateral relation sees all that precede it, so they are brought into the join before it. That
   * changes the meaning of some joins.
   */
  private SqlNode afterComma(SqlNode before) {
    SqlNode item = relation();
    while (!isLateral(item) && atJoin() && !joinsLateral()) {
      item = nextJoin(item);
    }
    SqlNode all = cross(before, item);
    while (atJoin()) {
      if (tokens.atAny("right", "full", "natural")) {
        throw SqlException.unsupported("this join between a comma and LATERAL, or after them,");
      }
      all = nextJoin(all);
      nodes.hideFrom(all, aliases(before).collect(Collectors.toSet()));
    }
    return all;
  }

  private static Stream<String> aliases(SqlNode from) {
    return from instanceof SqlJoin join
        ? Stream.concat(aliases(join.getLeft()), aliases(join.getRight()))
        : Stream.of(((SqlCall) from).<SqlIdentifier>operand(1).getSimple());
  }

  private boolean joinsLateral() {
    int join = tokens.at("join") ? 0 : tokens.peek(1).is("join") ? 1 : 2;
    return tokens.peek(join + 1).is("lateral");
  }

  private SqlNode joined(SqlNode first) {
    SqlNode left = first;
    while (atJoin()) {
      left = nextJoin(left);
    }
    return left;
  }

  private boolean atJoin() {
    return tokens.atAny("join", "inner", "left", "right", "full", "cross", "natural");
  }

  private SqlNode nextJoin(SqlNode left) {
    tokens.deepen();
    return tokens.accept("cross", "join") ? cross(left, relation()) : qualifiedJoin(left);
  }

  private SqlNode qualifiedJoin(SqlNode left) {
    boolean natural = tokens.accept("natural");
    JoinType type = joinType();
    if (natural) {
      nodes.noteAllColumns();
      return join(left, true, type, relation(), JoinConditionType.NONE, null);
    }
    SqlNode right = joined(relation());
    if (tokens.accept("using")) {
      List<SqlNode> names =
          tokens.bracketed(() -> tokens.list(() -> NodeFactory.name(tokens.name())));
      return join(left, false, type, right, JoinConditionType.USING, NodeFactory.list(names));
    }
    tokens.expect("on");
    return join(left, false, type, right, JoinConditionType.ON, queries.expression());
  }

  private JoinType joinType() {
    JoinType type =
        switch (tokens.peek().text()) {
          case "left" -> JoinType.LEFT;
          case "right" -> JoinType.RIGHT;
          case "full" -> JoinType.FULL;
          default -> JoinType.INNER;
        };
    if (type == JoinType.INNER) {
      tokens.accept("inner");
    } else {
      tokens.next();
      tokens.accept("outer");
    }
    tokens.expect("join");
    return type;
  }

  private SqlNode cross(SqlNode left, SqlNode right) {
    return join(left, false, JoinType.CROSS, right, JoinConditionType.NONE, null);
  }

  private SqlNode join(
      SqlNode left,
      boolean natural,
      JoinType type,
      SqlNode right,
      JoinConditionType conditionType,
      SqlNode condition) {
    if (type.generatesNullsOnLeft()) {
      markRows(left);
    }
    if (type.generatesNullsOnRight()) {
      markRows(right);
    }
    if (isLateral(right)) {
      return new LateralJoin(left, natural, type, right, conditionType, condition);
    }
    return new SqlJoin(
        NOWHERE,
        left,
        SqlLiteral.createBoolean(natural, NOWHERE),
        type.symbol(NOWHERE),
        right,
        conditionType.symbol(NOWHERE),
        condition);
  }

  /** Lets the subqueries on an outer join's optional side tell a row of NULLs from no row. */
  private void markRows(SqlNode from) {
    if (from instanceof SqlJoin join) {
      markRows(join.getLeft());
      markRows(join.getRight());
      return;
    }
    SqlCall around = isLateral(from) ? ((SqlCall) from).operand(0) : (SqlCall) from;
    SqlNode relation = around.operand(0);
    if (!(relation instanceof SqlIdentifier) && marked.add(around)) {
      around.setOperand(0, nodes.withRowMarker(relation));
    }
  }

  private static boolean isLateral(SqlNode relation) {
    return relation.getKind() == SqlKind.AS
        && ((SqlCall) relation).operand(0).getKind() == SqlKind.LATERAL;
  }

  private SqlNode relation() {
    boolean lateral = tokens.accept("lateral");
    if (QueryGrammar.atBracketedQuery(tokens)) {
      SqlNode query = tokens.bracketed(queries::query);
      return aliased(query, nodes.freshAlias(), lateral);
    }
    if (tokens.at("(")) {
      SqlNode join = tokens.bracketed(() -> joined(relation()));
      if (!atAlias()) {
        return join;
      }
      nodes.noteAllColumns();
      return aliased(NodeFactory.selectAll(join), null, false);
    }
    return queries.calls().atCall() ? function() : table();
  }

  SqlNode table() {
    int start = tokens.position();
    TableName table = TableName.parse(tokens);
    boolean named = atAlias();
    int aliasAt = tokens.at("as") ? 1 : 0;
    nodes.noteReference(
        new TableReference(
            table,
            start,
            tokens.position(),
            named ? tokens.peek(aliasAt).text() : null,
            named && tokens.peek(aliasAt + 1).is("(")));
    SqlNode relation = aliased(nodes.table(table), table.name(), false);
    if (!named) {
      nodes.noteUnaliased(relation);
    }
    tokens.refuse("tablesample");
    return relation;
  }

  /** {@code f(x) AS t} is {@code LATERAL (SELECT f(x) AS t) AS t}, or the fields of that. */
  private SqlNode function() {
    SqlNode call = queries.calls().call(true);
    String function = nodes.headingOf(call);
    boolean numbered = tokens.accept("with", "ordinality");
    String alias = atAlias() ? alias() : function;
    List<SqlNode> items = new ArrayList<>();
    if (function.equals("unnest")) {
      List<SqlNode> arrays = ((SqlCall) call).getOperandList();
      String name = arrays.size() == 1 ? alias : function;
      arrays.forEach(array -> items.add(NodeFactory.as(nodes.function(function, array), name)));
    } else {
      items.add(
          NodeFactory.as(call, function.matches("jsonb?_array_elements.*") ? "value" : alias));
    }
    if (numbered) {
      items.add(NodeFactory.as(nodes.function(CallMeaning.ORDINALITY), ORDINALITY));
    }
    SqlNode query = NodeFactory.select(items, null);
    List<SqlNode> fields = new ArrayList<>();
    if (!new CallMeaning.Function(RasterStatistics.COUNT_OF_VALUE)
        .equals(OpaqueOperator.meaningOf(call))) {
      fields.addAll(nodes.fields(function, NodeFactory.name(alias)));
    }
    if (!fields.isEmpty()) {
      if (numbered) {
        fields.add(NodeFactory.as(NodeFactory.name(ORDINALITY), ORDINALITY));
      }
      query = NodeFactory.select(fields, NodeFactory.as(query, nodes.freshAlias()));
    }
    SqlNode relation = NodeFactory.as(lateral(nodes.renamed(query, tokens.optionalNames())), alias);
    if (items.size() == 1 && fields.isEmpty()) {
      nodes.noteScalar(relation);
    }
    return relation;
  }

  private static SqlNode lateral(SqlNode query) {
    return SqlStdOperatorTable.LATERAL.createCall(NOWHERE, query);
  }

  private SqlNode aliased(SqlNode relation, String otherwise, boolean lateral) {
    boolean named = atAlias();
    String alias = named ? alias() : otherwise;
    SqlNode renamed = nodes.renamed(relation, named ? tokens.optionalNames() : List.of());
    return NodeFactory.as(lateral ? lateral(renamed) : renamed, alias);
  }

  private boolean atAlias() {
    return tokens.at("as") || tokens.atName();
  }

  private String alias() {
    tokens.accept("as");
    return tokens.name();
  }
}
