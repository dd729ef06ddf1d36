package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import org.geoquilt.error.SqlException;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;

/**
 * The entry to the recursive-descent parser: splits SQL text into statements, and picks each one's
 * grammar by its first word. It checks syntax only, so a statement may use what an earlier one
 * creates.
 */
public final class StatementParser {
  /** What parsing or planning a statement takes, at most. */
  public static final long BYTES_PER_TOKEN = 600;

  private static final Set<String> ONLY_IN_POSTGRESQL =
      Set.of("do", "listen", "notify", "load", "import", "security");

  private StatementParser() {}

  /** The statements between the semicolons, without the empty ones. */
  public static List<Statement> parse(String text) {
    return parse(Lexer.tokens(text), (statement, _) -> statement);
  }

  /** What a function makes of each of those statements and its tokens. */
  public static <T> List<T> parse(List<Token> all, BiFunction<Statement, List<Token>, T> result) {
    List<T> statements = new ArrayList<>();
    int start = 0;
    for (int end = 0; end <= all.size(); end++) {
      if (end == all.size() || all.get(end).is(";")) {
        if (end > start) {
          List<Token> tokens = all.subList(start, end);
          statements.add(result.apply(withinHeapLimit(tokens), tokens));
        }
        start = end + 1;
      }
    }
    return statements;
  }

  private static Statement withinHeapLimit(List<Token> tokens) {
    try (HeapGuard guard = new HeapGuard()) {
      guard.expect(BYTES_PER_TOKEN * tokens.size());
      return whole(new Tokens(tokens));
    }
  }

  private static Statement whole(Tokens tokens) {
    Statement statement = tokens.accept("explain") ? explain(tokens) : statement(tokens);
    if (!tokens.atEnd()) {
      throw tokens.unexpected();
    }
    return statement;
  }

  private static Statement statement(Tokens tokens) {

    List<Token> with = DmlGrammar.leadingWith(tokens);
    if (QueryGrammar.atQuery(tokens)) {
      return AlterGrammar.atPostgisProcedure(tokens)
          ? AlterGrammar.postgisProcedure(tokens)
          : DdlGrammar.queryOrInto(tokens);
    } else if (PrivilegeGrammar.isAt(tokens)) {
      return PrivilegeGrammar.parse(tokens);
    } else if (FunctionGrammar.isAt(tokens)) {
      return FunctionGrammar.parse(tokens);
    } else if (PolicyGrammar.isAt(tokens)) {
      return PolicyGrammar.parse(tokens);
    } else if (UserGrammar.isAt(tokens)) {
      return UserGrammar.parse(tokens);
    }
    String verb = tokens.peek().kind() == Kind.WORD ? tokens.peek().text() : "";
    return switch (verb) {
      case "insert" -> DmlGrammar.insert(with, tokens);
      case "delete" -> DmlGrammar.delete(with, tokens);
      case "update" -> DmlGrammar.update(with, tokens);
      case "merge" -> MergeGrammar.parse(with, tokens);
      case "alter" -> AlterGrammar.alter(tokens);
      case "refresh" -> DdlGrammar.refresh(tokens);
      case "copy" -> CopyGrammar.copy(tokens);
      case "create" -> DdlGrammar.create(tokens);
      case "drop" -> DdlGrammar.drop(tokens);
      case "truncate" -> DdlGrammar.truncate(tokens);
      case "savepoint", "release" -> SessionGrammar.savepoint(tokens);
      case "comment" -> DdlGrammar.comment(tokens);
      case "analyze", "analyse", "vacuum", "cluster", "reindex", "checkpoint" ->
          DdlGrammar.maintenance(tokens);
      case "set" -> SessionGrammar.set(tokens);
      case "reset" -> SessionGrammar.reset(tokens);
      case "show" -> SessionGrammar.show(tokens);
      case "begin", "start" -> SessionGrammar.begin(tokens);
      case "commit", "end", "rollback", "abort" -> SessionGrammar.end(tokens);
      case "lock" -> SessionGrammar.lock(tokens);
      case "prepare" -> SessionGrammar.prepare(tokens, () -> statement(tokens));
      case "execute" -> SessionGrammar.execute(tokens);
      case "call" -> SessionGrammar.call(tokens);
      case "declare" -> SessionGrammar.declare(tokens);
      case "fetch", "move" -> SessionGrammar.fetch(tokens);
      case "close", "deallocate", "discard", "unlisten" -> SessionGrammar.release(tokens);
      default ->
          throw ONLY_IN_POSTGRESQL.contains(verb)
              ? SqlException.unsupported(verb.toUpperCase(Locale.ROOT))
              : tokens.unexpected();
    };
  }

  private static Statement explain(Tokens tokens) {
    boolean analyze;
    boolean json = false;
    if (tokens.at("(") && !QueryGrammar.atBracketedQuery(tokens)) {
      OptionList options = OptionList.parse(tokens);
      analyze = options.flag("analyze") || options.flag("analyse");
      String format = options.text("format", "text");
      json = format.equalsIgnoreCase("json");
      if (!json && !format.equalsIgnoreCase("text")) {
        throw SqlException.unsupported("EXPLAIN in any format but text or JSON");
      }
    } else {
      analyze = tokens.acceptAny("analyze", "analyse");
      tokens.accept("verbose");
    }
    if (statement(tokens) instanceof Statement.Plannable plannable) {
      return new Statement.Explain(plannable, analyze, json);
    }
    throw SqlException.unsupported("EXPLAIN of a statement without a query");
  }
}
