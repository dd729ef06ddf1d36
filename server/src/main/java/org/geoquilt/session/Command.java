package org.geoquilt.session;

import java.util.List;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.statement.Statement;

/**
 * A statement to run.
 *
 * @param statement null for the empty query
 * @param text what the client sent, which may hold other statements too; cut if it is very long. It
 *     never holds a password
 */
public record Command(Statement statement, String text) {
  private static final int MAX_TEXT = 16_384;

  /** At least one command. */
  public static List<Command> parse(String sql) {
    List<Statement> statements = StatementParser.parse(sql);
    String text =
        statements.stream().anyMatch(Statement.DefineUser.class::isInstance)
            ? "-- withheld: it was sent with a statement that may hold a password"
            : sql.substring(0, Math.min(sql.length(), MAX_TEXT));
    return statements.isEmpty()
        ? List.of(new Command(null, text))
        : statements.stream().map(statement -> new Command(statement, text)).toList();
  }

  /** Whether its result is {@code StatementResult.Rows}. */
  public boolean returnsRows() {
    return statement instanceof Statement.Query
        || statement instanceof Statement.SetVal
        || statement instanceof Statement.Explain
        || statement instanceof Statement.Show
        || (statement instanceof Statement.AlterTable alter && alter.answer() != null)
        || (statement instanceof Statement.Insert insert && !insert.returning().isEmpty())
        || (statement instanceof Statement.Fetch fetch && !fetch.move());
  }
}
