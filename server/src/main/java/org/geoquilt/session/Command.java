package org.geoquilt.session;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.activity.SignalFunctions;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.LaterRefusals;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.statement.Statement;

/**
 * A statement to run.
 *
 * @param statement null for the empty query
 * @param text what the client sent, which may hold other statements too; cut if it is very long. It
 *     never holds a password
 * @param keptCharacters about how much of it its transaction keeps until it ends
 * @param preparedWith the settings with which its literals are read, if not with the session's
 */
public record Command(
    Statement statement, String text, int keptCharacters, Optional<TimeSettings> preparedWith) {
  private static final int MAX_TEXT = 16_384;

  /** For a statement that defines nothing. */
  public Command(Statement statement, String text) {
    this(statement, text, 0);
  }

  private Command(Statement statement, String text, int keptCharacters) {
    this(statement, text, keptCharacters, Optional.empty());
  }

  /**
   * Returns the command as it is prepared under these settings. As in PostgreSQL, only the literals
   * of a query or a change of rows are read at that time, and not those of COPY or a definition.
   */
  public Command prepared(TimeSettings settings) {
    return isAnalyzedEarly(statement)
        ? new Command(statement, text, keptCharacters, Optional.of(settings))
        : this;
  }

  private static boolean isAnalyzedEarly(Statement statement) {
    return switch (statement) {
      case Statement.CopyTo _ -> false;
      case Statement.Plannable _, Statement.Explain _ -> true;
      case Statement.Temporary temporary -> isAnalyzedEarly(temporary.creation());
      case null, default -> false;
    };
  }

  Command part(Statement part) {
    return new Command(part, text, 0, preparedWith);
  }

  /** At least one command. */
  public static List<Command> parse(String sql) {
    return parse(sql, true);
  }

  static List<Command> parse(String sql, boolean conformingStrings) {
    List<Command> commands =
        LaterRefusals.applying(
            () ->
                StatementParser.parse(
                    Lexer.tokens(sql, conformingStrings),
                    (statement, tokens) ->
                        new Command(
                            statement,
                            "",
                            isKept(statement) ? Token.written(tokens).length() : 0)));
    // What it discards could not be brought back if a later statement failed.
    if (commands.reversed().stream()
        .skip(1)
        .anyMatch(each -> each.statement instanceof Statement.DiscardAll)) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    String text =
        commands.stream().anyMatch(each -> each.statement instanceof Statement.DefineUser)
            ? "-- withheld: it was sent with a statement that may hold a password"
            : sql.substring(0, Math.min(sql.length(), MAX_TEXT));
    return commands.isEmpty()
        ? List.of(new Command(null, text))
        : commands.stream()
            .map(each -> new Command(each.statement, text, each.keptCharacters))
            .toList();
  }

  /** A definition is kept, but not the query that fills a new table. */
  private static boolean isKept(Statement statement) {
    return switch (statement) {
      case Statement.Temporary temporary -> isKept(temporary.creation());
      case Statement.CreateTableAs _ -> false;
      default -> statement instanceof Statement.Definition;
    };
  }

  /** Returns the greatest number of any {@code $n}, or 0. */
  public int parameterCount() {
    return new Statement.Query(tokensOf(statement)).parameterCount();
  }

  /**
   * Whether it is a query that can be started without any effect. A recursion is run for that, and
   * a {@code set_config} may be moved ahead of the query.
   */
  public boolean plansWithoutEffect() {
    return statement instanceof Statement.Query query
        && query.tokens().stream().noneMatch(token -> token.names("set_config"))
        && (query.tokens().stream().noneMatch(token -> token.is("recursive"))
            || query.tokens().stream().noneMatch(token -> SignalFunctions.isOne(token.text())));
  }

  private static List<Token> tokensOf(Statement statement) {
    return switch (statement) {
      case Statement.Plannable plannable -> plannable.query().tokens();
      case Statement.Explain explain -> tokensOf(explain.statement());
      case Statement.Temporary temporary -> tokensOf(temporary.creation());
      case Statement.CreateView view -> tokensOf(view.rows());
      case null, default -> List.of();
    };
  }

  /** Whether its result is {@code StatementResult.Rows}. */
  public boolean returnsRows() {
    return statement instanceof Statement.Query
        || statement instanceof Statement.Explain
        || statement instanceof Statement.Show
        || statement instanceof Statement.DropGeometryTable
        || (statement instanceof Statement.AlterTable alter && alter.answer() != null)
        || statement instanceof Statement.Returning
        || (statement instanceof Statement.Fetch fetch && !fetch.move());
  }
}
