package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;

/**
 * A query that is nothing but VALUES with plain literals, as feeds and dumps send them. It can be
 * read straight from its tokens, whereas a syntax tree and Calcite's validation of it take several
 * times as long as all the rest of a small load.
 *
 * @param rows all of one length, with the constants that the grammar would make
 */
public record LiteralRows(List<List<Expr>> rows) {
  /** Returns nothing for any other query, or for an invalid one. */
  public static Optional<LiteralRows> of(List<Token> query) {
    Tokens tokens = new Tokens(query);
    if (!tokens.accept("values")) {
      return Optional.empty();
    }
    List<List<Expr>> rows = new ArrayList<>();
    do {
      List<Expr> row = row(tokens);
      if (row.isEmpty() || (!rows.isEmpty() && row.size() != rows.getFirst().size())) {
        return Optional.empty();
      }
      rows.add(row);
      Checkpoint.poll();
    } while (tokens.accept(","));
    return tokens.atEnd() ? Optional.of(new LiteralRows(rows)) : Optional.empty();
  }

  /** Returns an empty list unless a bracketed list of literals comes next. */
  private static List<Expr> row(Tokens tokens) {
    if (!tokens.accept("(")) {
      return List.of();
    }
    List<Expr> values = new ArrayList<>();
    do {
      Expr value = literal(tokens);
      if (value == null) {
        return List.of();
      }
      values.add(value);
    } while (tokens.accept(","));
    return tokens.accept(")") ? values : List.of();
  }

  private static Expr literal(Tokens tokens) {
    if (tokens.peek().kind() == Token.Kind.NUMBER) {
      return Expressions.number(tokens.next().text());
    } else if (tokens.peek().kind() == Token.Kind.STRING) {
      return new Expr.Constant(tokens.next().text(), Type.UNKNOWN);
    } else if (tokens.at("-") && tokens.peek(1).kind() == Token.Kind.NUMBER) {
      return Expressions.number(tokens.setting());
    }
    return tokens.accept("null") ? new Expr.Constant(null, Type.UNKNOWN) : null;
  }

  public int width() {
    return rows.getFirst().size();
  }
}
