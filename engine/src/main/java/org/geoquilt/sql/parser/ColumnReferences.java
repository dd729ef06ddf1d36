package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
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

  private static List<Integer> positions(List<Token> expression, String column) {
    NodeFactory nodes = new NodeFactory();
    new QueryGrammar(new Tokens(expression), nodes).expression();
    return nodes.columnPositions().stream().filter(i -> expression.get(i).names(column)).toList();
  }
}
