package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.TableName;

/**
 * Early binding of the sequences that a default or a view names. As in PostgreSQL, the literal in
 * {@code nextval('s')} or {@code nextval('s'::regclass)} means the sequence that had the name when
 * the definition was made, and that sequence cannot be dropped while the definition stands. Any
 * other argument, such as {@code 's'::text}, is looked up each time.
 */
public final class SequenceLiterals {
  private static final List<Token> CAST = Lexer.tokens("::regclass");

  private SequenceLiterals() {}

  /** The name in the text of a literal. */
  public static TableName parse(String literal) {
    Tokens tokens = new Tokens(Lexer.tokens(literal));
    TableName name = TableName.parse(tokens);
    if (!tokens.atEnd()) {
      throw SqlException.noSuchTable(literal);
    }
    return name;
  }

  /** Whether the text of a literal is a name, and not an OID. */
  public static boolean isName(String literal) {
    return !literal.chars().allMatch(Character::isDigit);
  }

  /** Replaces each such literal, with its cast, by what the function gives for its name. */
  static List<Token> replace(
      List<Token> text, Function<TableName, Optional<List<Token>>> replacement) {
    List<Token> result = new ArrayList<>();
    Tokens tokens = new Tokens(text);
    while (!tokens.atEnd()) {
      Token token = tokens.next();
      result.add(token);
      if (SequenceCalls.isFunction(token.text())
          && tokens.at("(")
          && tokens.peek(1).kind() == Token.Kind.STRING
          && isName(tokens.peek(1).text())) {
        result.add(tokens.next());
        List<Token> written =
            tokens.consumedBy(
                () -> {
                  tokens.next();
                  tokens.accept("::", "regclass");
                });
        result.addAll(
            tokens.atAny(",", ")")
                ? replacement.apply(parse(written.getFirst().text())).orElse(written)
                : written);
      }
    }
    return result;
  }

  /** The names in all such literals. */
  static List<TableName> namesIn(List<Token> text) {
    List<TableName> names = new ArrayList<>();
    replace(
        text,
        name -> {
          names.add(name);
          return Optional.empty();
        });
    return names;
  }

  /** The default as it is to be kept, with the oids of the sequences that it names now. */
  public static TableRule.Default bind(TableRule.Default stated, NameResolver names) {
    List<Token> text = Lexer.tokens(stated.value());
    if (!stated.sequences().isEmpty() || namesIn(text).isEmpty()) {
      return stated;
    } else if (text.stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER)) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a default cannot have a parameter");
    }
    List<Long> sequences = new ArrayList<>();
    List<Token> bound =
        replace(
            text,
            name -> {
              sequences.add(Sequence.require(names.require(name)).oid());
              return Optional.of(Lexer.tokens("$" + sequences.size()));
            });
    return new TableRule.Default(stated.column(), Token.written(bare(bound)), sequences);
  }

  /** Without the brackets around it and the schema before it, which change nothing. */
  private static List<Token> bare(List<Token> expression) {
    Tokens tokens = new Tokens(expression);
    if (tokens.at("(")
        && tokens.pastBrackets(0) == expression.size()
        && tokens.peek(1).is("nextval")) {
      return expression.subList(1, expression.size() - 1);
    }
    return tokens.accept("pg_catalog", ".") ? tokens.rest() : expression;
  }

  /** The SQL of a default that is kept, for planning under any search path. */
  public static String sql(TableRule.Default rule, NameEnvironment environment) {
    return written(
        rule, environment.snapshot().namespace(), environment.names()::qualifiedName, List.of());
  }

  /** The SQL of a default as PostgreSQL shows it, given how to write a sequence's name. */
  public static String shown(
      TableRule.Default rule, Namespace namespace, Function<Relation, String> naming) {
    return written(rule, namespace, naming, CAST);
  }

  private static String written(
      TableRule.Default rule,
      Namespace namespace,
      Function<Relation, String> naming,
      List<Token> cast) {
    if (rule.sequences().isEmpty()) {
      return rule.value();
    }
    List<Token> result = new ArrayList<>();
    for (Token token : Lexer.tokens(rule.value())) {
      if (token.kind() == Token.Kind.PARAMETER) {
        long oid = rule.sequences().get(Integer.parseInt(token.text()) - 1);
        result.add(
            new Token(Token.Kind.STRING, naming.apply(namespace.sequence(oid).orElseThrow())));
        result.addAll(cast);
      } else {
        result.add(token);
      }
    }
    return Token.written(result);
  }
}
