package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.NodeFactory;

/**
 * Dependency analysis of stored SQL: where the SQL that a table keeps as text depends on the names
 * of columns.
 */
final class ColumnReferences {
  private ColumnReferences() {}

  static boolean reads(String expression, String column) {
    return !positions(Lexer.tokens(expression), column).isEmpty();
  }

  static String renamed(String expression, String column, String other) {
    List<Token> tokens = new ArrayList<>(Lexer.tokens(expression));
    positions(tokens, column).forEach(i -> tokens.set(i, new Token(Token.Kind.QUOTED_NAME, other)));
    return Token.written(tokens);
  }

  /** Returns the expression without the table's name before its columns, since that may change. */
  static String unqualified(String expression, String table) {
    List<Token> written = Lexer.tokens(expression);
    List<Token> tokens = new ArrayList<>(written);
    positions(written)
        .filter(i -> i > 1 && written.get(i - 1).is(".") && written.get(i - 2).names(table))
        .sorted(Comparator.reverseOrder())
        .forEachOrdered(i -> tokens.subList(i - 2, i).clear());
    return tokens.equals(written) ? expression : Token.written(tokens);
  }

  private static List<Integer> positions(List<Token> expression, String column) {
    return positions(expression).filter(i -> expression.get(i).names(column)).toList();
  }

  private static Stream<Integer> positions(List<Token> expression) {
    NodeFactory nodes = new NodeFactory();
    new QueryGrammar(new Tokens(expression), nodes).expression();
    return nodes.columnPositions().stream();
  }
}
