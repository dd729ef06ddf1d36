package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallMeaning.Use;
import org.geoquilt.sql.tree.Collations;
import org.geoquilt.sql.tree.NodeFactory;

/**
 * Precedence climbing over PostgreSQL's operators. {@link OperandGrammar} reads what they apply to.
 */
final class ExpressionGrammar {
  /** From the loosest to the tightest. */
  private enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    PATTERN,
    OTHER,
    SUM,
    PRODUCT,
    POWER,
    ZONE,
    COLLATE,
    SIGN
  }

  private final Tokens tokens;
  private final NodeFactory nodes;
  private final OperandGrammar operands;

  ExpressionGrammar(Tokens tokens, NodeFactory nodes, OperandGrammar operands) {
    this.tokens = tokens;
    this.nodes = nodes;
    this.operands = operands;
  }

  SqlNode expression() {
    return above(Precedence.NONE);
  }

  /** An expression that ends before IN, LIKE, AND and the comparisons. */
  SqlNode term() {
    return above(Precedence.PATTERN);
  }

  /** The longest expression whose operators all bind tighter than the floor. */
  private SqlNode above(Precedence floor) {
    return tokens.nested(
        () -> {
          int start = tokens.position();
          SqlNode left = prefixed();
          nodes.spans().note(left, start, tokens.position());
          for (Precedence level = nextLevel(); level.compareTo(floor) > 0; level = nextLevel()) {
            tokens.deepen();
            left = extended(left, level);
            nodes.spans().note(left, start, tokens.position());
          }
          return left;
        });
  }

  private SqlNode prefixed() {
    if (tokens.accept("not")) {
      return nodes.function("not", above(Precedence.NOT));
    }
    if (tokens.at("-") && tokens.peek(1).kind() == Kind.NUMBER && !tokens.peek(2).is("::")) {
      return nodes.literal(tokens);
    }
    if (tokens.atAny("-", "+")) {
      return nodes.function(symbol(), above(Precedence.SIGN));
    }
    if (nextLevel() == Precedence.OTHER) {
      return nodes.function(symbol(), above(Precedence.OTHER));
    }
    return operands.operand();
  }

  private Precedence nextLevel() {
    Token token = tokens.peek();
    if (token.kind() == Kind.OPERATOR) {
      return switch (token.text()) {
        case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
        case "+", "-" -> Precedence.SUM;
        case "*", "/", "%" -> Precedence.PRODUCT;
        case "^" -> Precedence.POWER;
        case "=>" -> throw tokens.unexpected();
        default -> Precedence.OTHER;
      };
    }
    if (token.kind() != Kind.WORD) {
      return Precedence.NONE;
    }
    return switch (token.text()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "collate" -> Precedence.COLLATE;
      case "at" -> tokens.at("at", "time", "zone") ? Precedence.ZONE : Precedence.NONE;
      case "operator" -> tokens.peek(1).is("(") ? Precedence.OTHER : Precedence.NONE;
      case "overlaps" -> throw SqlException.unsupported("OVERLAPS");
      default ->
          startsPattern(tokens.peek(token.is("not") ? 1 : 0))
              ? Precedence.PATTERN
              : Precedence.NONE;
    };
  }

  private static boolean startsPattern(Token token) {
    return token.is("between")
        || token.is("in")
        || token.is("like")
        || token.is("ilike")
        || token.is("similar");
  }

  private SqlNode extended(SqlNode left, Precedence level) {
    return switch (level) {
      case OR -> chain("or", left, level);
      case AND -> chain("and", left, level);
      case IS -> test(left);
      case PATTERN -> pattern(left, tokens.accept("not"));
      case ZONE -> {
        tokens.expect("at", "time", "zone");
        yield nodes.headed("timezone", nodes.function("timezone", above(level), left));
      }
      case COLLATE -> collated(left);
      case COMPARISON, OTHER, SUM, PRODUCT, POWER -> binary(left, level);
      case NONE, NOT, SIGN -> throw tokens.unexpected();
    };
  }

  private SqlNode chain(String keyword, SqlNode first, Precedence level) {
    List<SqlNode> terms = new ArrayList<>(List.of(first));
    while (tokens.accept(keyword)) {
      terms.add(above(level));
    }
    return nodes.function(keyword, terms);
  }

  private SqlNode binary(SqlNode left, Precedence level) {
    String symbol = symbol();
    if (atQuantifier()) {
      return quantified(left, symbol);
    }
    SqlNode call = nodes.function(symbol, left, above(level));
    if (level == Precedence.COMPARISON && nextLevel() == level) {
      throw tokens.unexpected();
    }
    return call;
  }

  /** A symbol, perhaps written as {@code OPERATOR(pg_catalog.~)}. */
  private String symbol() {
    if (!tokens.accept("operator", "(")) {
      return tokens.expect(Kind.OPERATOR);
    }
    while (tokens.atName()) {
      tokens.next();
      tokens.expect(".");
    }
    String symbol = tokens.expect(Kind.OPERATOR);
    tokens.expect(")");
    return symbol;
  }

  private boolean atQuantifier() {
    return tokens.atAny("any", "some", "all");
  }

  private SqlNode quantified(SqlNode left, String symbol) {
    boolean all = tokens.next().is("all");
    if (operands.atSubquery()) {
      return operands.subquery(all ? Use.ALL : Use.ANY, symbol, List.of(left));
    }
    SqlNode array = tokens.bracketed(this::expression);
    nodes.collations().noteCall(symbol, List.of(left, array));
    return nodes.call(new CallMeaning.ArrayComparison(symbol, all), List.of(left, array));
  }

  private SqlNode test(SqlNode value) {
    if (!tokens.accept("is")) {
      return nodes.function(tokens.next().is("isnull") ? "is_null" : "is_not_null", value);
    }
    String prefix = tokens.accept("not") ? "is_not_" : "is_";
    if (tokens.accept("distinct", "from")) {
      return nodes.function(prefix + "distinct_from", value, above(Precedence.IS));
    }
    if (tokens.accept("unknown")) {
      return nodes.function(prefix + "null", nodes.function("not", value));
    }
    if (!tokens.atAny("null", "true", "false")) {
      throw tokens.unexpected();
    }
    return nodes.function(prefix + tokens.next().text(), value);
  }

  private SqlNode pattern(SqlNode value, boolean negated) {
    if (tokens.accept("similar", "to")) {
      SqlNode pattern = nodes.function("similar_to_escape", term());
      tokens.refuse("escape");
      return nodes.function(negated ? "!~" : "~", value, pattern);
    }
    if (tokens.accept("between")) {
      return nodes.negatedIf(negated, between(value));
    }
    if (tokens.accept("in")) {
      return nodes.negatedIf(negated, membership(value));
    }
    if (!tokens.atAny("like", "ilike")) {
      throw tokens.unexpected();
    }
    String symbol = (negated ? "!" : "") + (tokens.next().is("like") ? "~~" : "~~*");
    if (atQuantifier()) {
      return quantified(value, symbol);
    }
    SqlNode pattern = term();
    return nodes.function(
        symbol,
        value,
        tokens.accept("escape") ? nodes.function("like_escape", pattern, term()) : pattern);
  }

  private SqlNode between(SqlNode value) {
    boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
    SqlNode low = term();
    tokens.expect("and");
    return nodes.call(new CallMeaning.Between(symmetric), List.of(value, low, term()));
  }

  private SqlNode membership(SqlNode value) {
    if (operands.atSubquery()) {
      return operands.subquery(Use.ANY, "=", List.of(value));
    }
    List<SqlNode> arguments = new ArrayList<>(List.of(value));
    arguments.addAll(tokens.bracketed(() -> tokens.list(this::expression)));
    return nodes.function("in", arguments);
  }

  private SqlNode collated(SqlNode value) {
    tokens.expect("collate");
    String collation = tokens.dottedName().getLast();
    nodes.collations().collate(value, collation);
    return collation.equals("default")
        ? nodes.headedLike(
            value, nodes.headingOf(value), nodes.function(Collations.BY_DEFAULT, value))
        : value;
  }
}
