package org.geoquilt.sql.lexer;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.geoquilt.data.format.Keywords;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token.Kind;

/**
 * A token stream with lookahead, for recursive descent: a position in one statement's tokens, and
 * the small rules that every grammar needs.
 */
public final class Tokens {
  /** Everything that handles a plan recurses over it, on workers too, so its depth has a bound. */
  public static final int MAX_DEPTH = 250;

  private static final Token END = new Token(Kind.END, "");

  private final List<Token> tokens;
  private int at;
  private int depth;
  private int deepest;

  public Tokens(List<Token> tokens) {
    this.tokens = tokens;
  }

  public Token peek() {
    return peek(0);
  }

  public Token peek(int ahead) {
    return at + ahead < tokens.size() ? tokens.get(at + ahead) : END;
  }

  public Token next() {
    if (atEnd()) {
      throw unexpected();
    }
    return tokens.get(at++);
  }

  public boolean atEnd() {
    return at == tokens.size();
  }

  /** Whether these keywords or marks come next, in this order. */
  public boolean at(String... spellings) {
    for (int i = 0; i < spellings.length; i++) {
      if (!peek(i).is(spellings[i])) {
        return false;
      }
    }
    return true;
  }

  public boolean atAny(String... spellings) {
    Token next = peek();
    for (String spelling : spellings) {
      if (next.is(spelling)) {
        return true;
      }
    }
    return false;
  }

  /** Consumes all of them, or none. */
  public boolean accept(String... spellings) {
    boolean found = at(spellings);
    at += found ? spellings.length : 0;
    return found;
  }

  public boolean acceptAny(String... spellings) {
    boolean found = atAny(spellings);
    at += found ? 1 : 0;
    return found;
  }

  public void expect(String... spellings) {
    for (String spelling : spellings) {
      if (!accept(spelling)) {
        throw unexpected();
      }
    }
  }

  /** The text of the next token, which must be of this kind. */
  public String expect(Kind kind) {
    if (peek().kind() != kind) {
      throw unexpected();
    }
    return next().text();
  }

  /** Fails with SQLSTATE 0A000 if these keywords come next. */
  public void refuse(String... spellings) {
    if (at(spellings)) {
      throw SqlException.unsupported(String.join(" ", spellings).toUpperCase(Locale.ROOT));
    }
  }

  /** Whether a name that is not a reserved word comes next. */
  public boolean atName() {
    Token token = peek();
    return token.kind() == Kind.QUOTED_NAME
        || (token.kind() == Kind.WORD && Keywords.mayNameColumn(token.text()));
  }

  public String name() {
    if (!atName()) {
      throw unexpected();
    }
    return next().text();
  }

  /** A name in a place where even a reserved word is one: after AS or a dot. */
  public String label() {
    return peek().kind() == Kind.WORD ? next().text() : name();
  }

  public List<String> dottedName() {
    List<String> parts = new ArrayList<>(List.of(name()));
    while (accept(".")) {
      parts.add(label());
    }
    return parts;
  }

  /** Names in brackets; none if no bracket follows. */
  public List<String> optionalNames() {
    return at("(") ? bracketed(() -> list(this::name)) : List.of();
  }

  /** A whole number that is not negative. */
  public long count() {
    if (peek().kind() != Kind.NUMBER || !peek().text().matches("[0-9]{1,18}")) {
      throw unexpected();
    }
    return Long.parseLong(next().text());
  }

  /** The text of a string, a signed number, or any word or name. */
  public String setting() {
    if (atAny("-", "+")) {
      return (next().is("-") ? "-" : "") + expect(Kind.NUMBER);
    }
    return peek().kind() == Kind.STRING || peek().kind() == Kind.NUMBER ? next().text() : label();
  }

  /** One or more items between commas. */
  public <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(","));
    return items;
  }

  public <T> T bracketed(Supplier<T> content) {
    expect("(");
    T result = nested(content);
    expect(")");
    return result;
  }

  /** Runs a rule one level deeper, and afterwards gives back the levels that it has added. */
  public <T> T nested(Supplier<T> rule) {
    int outer = depth;
    deepen();
    T result = rule.get();
    depth = outer;
    return result;
  }

  /** Counts one more level of the tree, as when a chain of operators grows. */
  public void deepen() {
    deepest = Math.max(deepest, ++depth);
    if (depth > MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement is nested more than " + MAX_DEPTH + " levels deep");
    }
  }

  /** The most levels that have been reached so far. */
  public int deepest() {
    return deepest;
  }

  /** How far ahead the token lies that follows the bracket which opens at that distance. */
  public int pastBrackets(int ahead) {
    int open = 0;
    int next = ahead;
    do {
      Token token = peek(next++);
      open += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    } while (open > 0 && at + next < tokens.size());
    return next;
  }

  /** Consumes a token, or everything up to the matching bracket. */
  public void skip() {
    at = Math.min(tokens.size(), at + pastBrackets(0));
  }

  public void skipRest() {
    at = tokens.size();
  }

  /** The tokens that a rule consumes. */
  public List<Token> consumedBy(Runnable rule) {
    int start = at;
    rule.run();
    return tokens.subList(start, at);
  }

  /** Those that have not been consumed. */
  public List<Token> rest() {
    return tokens.subList(at, tokens.size());
  }

  /** Whether the name is anywhere in the text, before or after this place. */
  public boolean mentions(String name) {
    return tokens.stream().anyMatch(token -> token.names(name));
  }

  public int position() {
    return at;
  }

  /** Runs a rule at another position, and comes back. */
  public <T> T readAt(int position, Supplier<T> rule) {
    int here = at;
    at = position;
    T result = nested(rule);
    at = here;
    return result;
  }

  /** The error for the next token: 0A000 if PostgreSQL could go on from here, or else 42601. */
  public SqlException unexpected() {
    return UnsupportedSyntax.at(tokens, at).map(SqlException::unsupported).orElseGet(this::mistake);
  }

  private SqlException mistake() {
    String text = peek().text();
    String written =
        switch (peek().kind()) {
          case STRING -> "'" + text + "'";
          case PARAMETER -> "$" + text;
          case WORD, QUOTED_NAME, NUMBER, OPERATOR, PUNCTUATION, END -> text;
        };
    String place = atEnd() ? "end of input" : "or near \"" + written + "\"";
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at " + place);
  }
}
