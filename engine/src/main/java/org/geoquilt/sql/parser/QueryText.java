package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/** Builds the tokens of a query from fixed SQL and from pieces of the client's statement. */
final class QueryText {
  private final List<Token> tokens = new ArrayList<>();

  QueryText sql(String text) {
    return tokens(Lexer.tokens(text));
  }

  QueryText tokens(List<Token> more) {
    tokens.addAll(more);
    return this;
  }

  QueryText append(QueryText other) {
    return tokens(other.tokens);
  }

  /** Appends a name, which may be a hidden one that no SQL text can spell. */
  QueryText name(String name) {
    return tokens(List.of(new Token(Token.Kind.QUOTED_NAME, name)));
  }

  /** Returns the query, or fails if its syntax is wrong. */
  Statement.Query parse() {
    return DmlGrammar.wholeQuery(tokens);
  }
}
