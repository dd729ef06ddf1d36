package org.geoquilt.sql.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.geoquilt.error.SqlException;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.sql.Planner;
import org.geoquilt.sql.parser.Lexer;
import org.geoquilt.sql.parser.QueryGrammar;
import org.geoquilt.sql.parser.Token;
import org.geoquilt.sql.parser.Token.Kind;
import org.geoquilt.sql.parser.Tokens;

/** Reads SQL text. It checks syntax only, so a statement may use what an earlier one creates. */
public final class StatementParser {
  private static final Set<String> ONLY_IN_POSTGRESQL =
      Set.of(
          "merge",
          "do",
          "prepare",
          "execute",
          "lock",
          "listen",
          "notify",
          "unlisten",
          "load",
          "import",
          "reassign",
          "security");

  private StatementParser() {}

  /** The statements between the semicolons, without the empty ones. */
  public static List<Statement> parse(String text) {
    List<Token> all = Lexer.tokens(text);
    List<Statement> statements = new ArrayList<>();
    int start = 0;
    for (int end = 0; end <= all.size(); end++) {
      if (end == all.size() || all.get(end).is(";")) {
        if (end > start) {
          statements.add(inRoom(all.subList(start, end)));
        }
        start = end + 1;
      }
    }
    return statements;
  }

  private static Statement inRoom(List<Token> tokens) {
    try (HeapGuard guard = new HeapGuard()) {
      guard.expect(Planner.BYTES_PER_TOKEN * tokens.size());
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
    if (SequenceStatements.callsSetval(tokens.rest())) {
      return SequenceStatements.setval(tokens);
    }
    List<Token> with = DataStatements.leadingWith(tokens);
    if (QueryGrammar.atQuery(tokens)) {
      return AlterStatements.atPostgisProcedure(tokens)
          ? AlterStatements.postgisProcedure(tokens)
          : SchemaStatements.queryOrInto(tokens);
    } else if (UserStatements.isAt(tokens)) {
      return UserStatements.parse(tokens);
    }
    String verb = tokens.peek().kind() == Kind.WORD ? tokens.peek().text() : "";
    return switch (verb) {
      case "insert" -> DataStatements.insert(with, tokens);
      case "delete" -> DataStatements.delete(with, tokens);
      case "update" -> DataStatements.update(with, tokens);
      case "alter" -> AlterStatements.alter(tokens);
      case "refresh" -> SchemaStatements.refresh(tokens);
      case "copy" -> CopyStatements.copy(tokens);
      case "create" -> SchemaStatements.create(tokens);
      case "drop" -> SchemaStatements.drop(tokens);
      case "truncate" -> SchemaStatements.truncate(tokens);
      case "savepoint", "release" -> SessionStatements.savepoint(tokens);
      case "comment" -> SchemaStatements.comment(tokens);
      case "analyze", "analyse", "vacuum", "cluster", "reindex", "checkpoint" ->
          SchemaStatements.maintenance(tokens);
      case "set" -> SessionStatements.set(tokens);
      case "reset" -> SessionStatements.reset(tokens);
      case "show" -> SessionStatements.show(tokens);
      case "begin", "start" -> SessionStatements.begin(tokens);
      case "commit", "end", "rollback", "abort" -> SessionStatements.end(tokens);
      case "call" -> SessionStatements.call(tokens);
      case "declare" -> SessionStatements.declare(tokens);
      case "fetch", "move" -> SessionStatements.fetch(tokens);
      case "close", "deallocate", "discard" -> SessionStatements.release(tokens);
      default ->
          throw ONLY_IN_POSTGRESQL.contains(verb)
              ? SqlException.unsupported(verb.toUpperCase(Locale.ROOT))
              : tokens.unexpected();
    };
  }

  private static Statement explain(Tokens tokens) {
    boolean analyze;
    if (tokens.at("(") && !QueryGrammar.atBracketedQuery(tokens)) {
      OptionList options = OptionList.parse(tokens);
      analyze = options.flag("analyze") || options.flag("analyse");
      if (!options.text("format", "text").equalsIgnoreCase("text")) {
        throw SqlException.unsupported("EXPLAIN in any format but text");
      }
    } else {
      analyze = tokens.acceptAny("analyze", "analyse");
      tokens.accept("verbose");
    }
    if (statement(tokens) instanceof Statement.Plannable plannable) {
      return new Statement.Explain(plannable, analyze);
    }
    throw SqlException.unsupported("EXPLAIN of a statement without a query");
  }
}
