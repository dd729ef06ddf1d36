package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.geoquilt.data.format.Keywords;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallMeaning.Use;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TypeName;

/**
 * The grammar of primary expressions: literals, columns, brackets, subqueries, CASE, arrays and
 * casts.
 */
final class OperandGrammar {
  private final Tokens tokens;
  private final NodeFactory nodes;
  private final QueryGrammar queries;

  OperandGrammar(Tokens tokens, NodeFactory nodes, QueryGrammar queries) {
    this.tokens = tokens;
    this.nodes = nodes;
    this.queries = queries;
  }

  /** An operand with its subscripts and casts, which bind tighter than any operator. */
  SqlNode operand() {
    return tokens.at("(", "with", "recursive")
        ? queries.recursionInExpression(this::plainOperand)
        : plainOperand();
  }

  private SqlNode plainOperand() {
    SqlNode value = bare();
    while (tokens.atAny("::", "[", ".") && !tokens.at(".", "*")) {
      tokens.deepen();
      value = tokens.accept("::") ? nodes.cast(value, TypeName.parse(tokens)) : element(value);
    }
    return value;
  }

  private SqlNode element(SqlNode array) {
    if (tokens.accept(".")) {
      return nodes.field(array, tokens.label());
    }
    SqlNode value = subscript(array);
    while (tokens.at("[")) {
      tokens.deepen();
      tokens.expect("[");
      SqlNode key = tokens.at(":") ? null : queries.expression();
      if (!tokens.accept("]")) {
        throw SqlException.unsupported("a subscript of several dimensions");
      }
      value = nodes.function(CallMeaning.FURTHER_SUBSCRIPT, value, key);
    }
    return nodes.headedLike(array, "?column?", value);
  }

  private SqlNode subscript(SqlNode array) {
    tokens.expect("[");
    SqlNode index = tokens.at(":") ? nodes.number("0") : queries.expression();
    SqlNode value =
        tokens.accept(":")
            ? nodes.function(
                "slice",
                array,
                index,
                tokens.at("]") ? nodes.number("" + Integer.MAX_VALUE) : queries.expression())
            : nodes.function("subscript", array, index);
    tokens.expect("]");
    return value;
  }

  private SqlNode bare() {
    return switch (tokens.peek().kind()) {
      case NUMBER, STRING -> nodes.literal(tokens);
      case PARAMETER -> nodes.parameter(Integer.parseInt(tokens.next().text()));
      case WORD -> keyword();
      case QUOTED_NAME -> named();
      case PUNCTUATION -> atSubquery() ? scalarSubquery() : bracketed();
      case OPERATOR, END -> throw tokens.unexpected();
    };
  }

  private SqlNode keyword() {
    if (tokens.accept("null")) {
      return nodes.untyped(null);
    }
    if (tokens.atAny("true", "false")) {
      return nodes.truth(tokens.next().is("true"));
    }
    if (tokens.accept("case")) {
      return choice();
    }
    if (tokens.accept("cast")) {
      return tokens.bracketed(this::cast);
    }
    if (tokens.accept("array")) {
      return nodes.headed("array", atSubquery() ? subquery(Use.ARRAY, null, List.of()) : array());
    }
    if (tokens.at("exists", "(")) {
      tokens.next();
      return nodes.headed("exists", subquery(Use.EXISTS, null, List.of()));
    }
    if (tokens.at("row", "(")) {
      tokens.next();
      return nodes.row(tokens.bracketed(this::expressions));
    }
    if (Keywords.isNiladicFunction(tokens.peek().text()) && !tokens.peek(1).is("(")) {
      String name = tokens.next().text();
      return nodes.headed(name, nodes.function(name));
    }
    return named();
  }

  private SqlNode named() {
    if (atTypedLiteral()) {
      return typedLiteral();
    }
    if (queries.calls().atCall()) {
      return queries.calls().call(false);
    }
    int start = tokens.position();
    List<String> parts = new ArrayList<>(List.of(tokens.name()));
    while (tokens.accept(".")) {
      if (tokens.accept("*")) {
        nodes.noteAllColumns();
        SqlIdentifier star = NodeFactory.name(qualifier(parts)).plusStar();
        return nodes.mentions().noteWritten(star, start, tokens.position());
      }
      parts.add(tokens.label());
    }
    nodes.columnPositions().add(tokens.position() - 1);
    String column = parts.removeLast();
    SqlIdentifier name =
        parts.isEmpty() ? NodeFactory.name(column) : NodeFactory.name(qualifier(parts), column);
    return nodes.headed(column, nodes.mentions().noteWritten(name, start, tokens.position()));
  }

  /** With a schema it means a table, and no relation that merely has such an alias. */
  private String qualifier(List<String> parts) {
    TableName table =
        new TableName(parts.size() > 1 ? parts.get(parts.size() - 2) : null, parts.getLast());
    if (table.isQualified()) {
      nodes.qualifiers().add(table);
    }
    return table.key();
  }

  private boolean atTypedLiteral() {
    return tokens.atName()
        && (tokens.peek(1).kind() == Kind.STRING
            || tokens.at("double", "precision")
            || tokens.at("character", "varying")
            || tokens.at("char", "varying")
            || tokens.at("time", "with")
            || tokens.at("time", "without")
            || tokens.at("timestamp", "with")
            || tokens.at("timestamp", "without"));
  }

  private SqlNode typedLiteral() {
    TypeName type = TypeName.parse(tokens);
    // In this form alone, char has no length.
    TypeName unmodified = new TypeName(type.name(), List.of(), false);
    if (!type.name().equals("interval") && tokens.peek().kind() == Kind.STRING) {
      return nodes.cast(nodes.literal(tokens), unmodified);
    }
    String text = tokens.expect(Kind.STRING);
    if (tokens.atAny("year", "month", "day", "hour", "minute", "second")) {
      if (!text.matches("[-+]?[0-9]+") || tokens.peek(1).is("to")) {
        throw SqlException.unsupported("an interval that is cut to a field");
      }
      text += " " + tokens.next().text();
    }
    return nodes.cast(nodes.untyped(text), unmodified);
  }

  private SqlNode bracketed() {
    List<SqlNode> values = tokens.bracketed(this::expressions);
    return values.size() == 1 ? values.getFirst() : nodes.row(values);
  }

  private List<SqlNode> expressions() {
    return tokens.list(queries::expression);
  }

  private SqlNode cast() {
    SqlNode value = queries.expression();
    tokens.expect("as");
    return nodes.cast(value, TypeName.parse(tokens));
  }

  private SqlNode array() {
    tokens.expect("[");
    List<SqlNode> elements = tokens.at("]") ? List.of() : expressions();
    tokens.expect("]");
    return nodes.function("array", elements);
  }

  private SqlNode choice() {
    List<SqlNode> parts = new ArrayList<>();
    boolean simple = !tokens.at("when");
    if (simple) {
      parts.add(queries.expression());
    }
    do {
      tokens.expect("when");
      parts.add(queries.expression());
      tokens.expect("then");
      parts.add(queries.expression());
    } while (tokens.at("when"));
    SqlNode otherwise = tokens.accept("else") ? queries.expression() : null;
    if (otherwise != null) {
      parts.add(otherwise);
    }
    tokens.expect("end");
    CallMeaning meaning = simple ? new CallMeaning.SimpleCase() : new CallMeaning.Function("case");
    return nodes.headedLike(otherwise, "case", nodes.call(meaning, parts));
  }

  boolean atSubquery() {
    return QueryGrammar.atBracketedQuery(tokens);
  }

  private SqlNode scalarSubquery() {
    List<Token> rest = tokens.rest();
    SqlNode query = tokens.bracketed(queries::query);
    int end = rest.size() - tokens.rest().size();
    // Outer brackets make no other subquery.
    int brackets = 1;
    while (rest.get(brackets).is("(")
        && new Tokens(rest).pastBrackets(brackets) == end - brackets) {
      brackets++;
    }
    List<Token> written = rest.subList(brackets, end - brackets);
    return nodes.headed(
        QueryGrammar.firstHeading(query),
        nodes.writtenAs(
            written,
            (SqlCall) use(new CallMeaning.Subquery(Use.SCALAR, null, false), List.of(), query)));
  }

  SqlNode subquery(Use use, String operator, List<SqlNode> compared) {
    int first = 0;
    while (tokens.peek(first).is("(")) {
      first++;
    }
    CallMeaning.Subquery how =
        new CallMeaning.Subquery(use, operator, tokens.peek(first).is("with"));
    return use(how, compared, tokens.bracketed(queries::query));
  }

  /** Calcite sees EXISTS (SELECT ...): that has a scope of its own, and any number of columns. */
  private SqlNode use(CallMeaning.Subquery how, List<SqlNode> compared, SqlNode query) {
    List<SqlNode> parts = new ArrayList<>(compared);
    SqlNode select = query instanceof SqlSelect ? query : nodes.selectAllFrom(query);
    parts.add(SqlStdOperatorTable.EXISTS.createCall(NodeFactory.NOWHERE, select));
    if (how.operator() != null) {
      nodes.collations().noteCall(how.operator(), parts);
    }
    return nodes.call(how, parts);
  }
}
