package org.geoquilt.sql.parser;

import java.util.List;
import java.util.OptionalLong;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.SequenceClauses;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TypeName;

/** The grammar of CREATE SEQUENCE, and of the clauses that it shares with ALTER and identities. */
final class SequenceGrammar {
  private final Tokens tokens;
  private Type type;
  private Long increment;
  private OptionalLong min;
  private OptionalLong max;
  private Long start;
  private OptionalLong restart;
  private Long cache;
  private Boolean cycle;
  private List<String> ownedBy;
  private TableName name;

  SequenceGrammar(Tokens tokens) {
    this.tokens = tokens;
  }

  /** What follows CREATE SEQUENCE. */
  static Statement.Definition create(Tokens tokens) {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    return new Statement.CreateSequence(TableName.parse(tokens), ifNotExists, ofStatement(tokens));
  }

  /** The clauses up to the end of a statement. */
  static SequenceClauses ofStatement(Tokens tokens) {
    SequenceGrammar grammar = new SequenceGrammar(tokens);
    while (!tokens.atEnd()) {
      if (tokens.accept("as")) {
        grammar.type = once(grammar.type, TypeName.parse(tokens).resolve());
      } else if (tokens.accept("owned", "by")) {
        grammar.ownedBy =
            once(grammar.ownedBy, tokens.accept("none") ? List.of() : tokens.dottedName());
      } else {
        grammar.option();
      }
    }
    return grammar.clauses();
  }

  /** The clauses in the brackets after AS IDENTITY, if there are any. */
  static SequenceClauses ofIdentity(Tokens tokens) {
    SequenceGrammar grammar = new SequenceGrammar(tokens);
    if (tokens.accept("(")) {
      do {
        if (tokens.accept("sequence", "name")) {
          grammar.name = once(grammar.name, TableName.parse(tokens));
        } else {
          grammar.option();
        }
      } while (!tokens.accept(")"));
    }
    return grammar.clauses();
  }

  /** Reads one of the clauses that say how a sequence counts. */
  void option() {
    if (tokens.accept("increment")) {
      tokens.accept("by");
      increment = once(increment, number(tokens));
    } else if (tokens.at("minvalue") || tokens.at("no", "minvalue")) {
      min = once(min, bound());
    } else if (tokens.at("maxvalue") || tokens.at("no", "maxvalue")) {
      max = once(max, bound());
    } else if (tokens.accept("start")) {
      tokens.accept("with");
      start = once(start, number(tokens));
    } else if (tokens.accept("restart")) {
      boolean hasValue =
          tokens.accept("with")
              || tokens.atAny("+", "-")
              || tokens.peek().kind() == Token.Kind.NUMBER;
      restart = once(restart, hasValue ? OptionalLong.of(number(tokens)) : OptionalLong.empty());
    } else if (tokens.accept("cache")) {
      cache = once(cache, number(tokens));
    } else {
      cycle = once(cycle, !tokens.accept("no"));
      tokens.expect("cycle");
    }
  }

  SequenceClauses clauses() {
    return new SequenceClauses(
        type, increment, min, max, start, restart, cache, cycle, ownedBy, name);
  }

  private OptionalLong bound() {
    boolean none = tokens.accept("no");
    tokens.next();
    return none ? OptionalLong.empty() : OptionalLong.of(number(tokens));
  }

  /** A whole number with an optional sign. */
  static long number(Tokens tokens) {
    String sign = tokens.atAny("+", "-") ? tokens.next().text() : "";
    return (Long) TextFormat.parse(Type.BIGINT, sign + tokens.expect(Token.Kind.NUMBER));
  }

  private static <T> T once(T earlier, T value) {
    if (earlier != null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
    return value;
  }
}
