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
 * @param wording null for a statement that needs none
 */
public record Command(Statement statement, String text, Wording wording) {
  private static final int MAX_TEXT = 16_384;

  /** For a statement that needs no {@link Wording}. */
  public Command(Statement statement, String text) {
    this(statement, text, null);
  }

  /** At least one command. */
  public static List<Command> parse(String sql) {
    List<Command> commands =
        StatementParser.parse(
            sql, (statement, tokens) -> new Command(statement, "", Wording.of(statement, tokens)));
    String text =
        commands.stream().anyMatch(each -> each.statement instanceof Statement.DefineUser)
            ? "-- withheld: it was sent with a statement that may hold a password"
            : sql.substring(0, Math.min(sql.length(), MAX_TEXT));
    return commands.isEmpty()
        ? List.of(new Command(null, text))
        : commands.stream().map(each -> new Command(each.statement, text, each.wording)).toList();
  }

  /** Whether it would make its transaction a load, in the sense of {@code geoquilt.load_label}. */
  boolean isLoad() {
    return isLoad(statement);
  }

  private boolean isLoad(Statement part) {
    return switch (part) {
      case Statement.Insert _,
          Statement.Update _,
          Statement.Delete _,
          Statement.Truncate _,
          Statement.CopyFrom _,
          Statement.CreateTableAs _,
          Statement.Refresh _ ->
          true;
      case Statement.CreateView view -> view.materialised();
      case Statement.Temporary temporary -> isLoad(temporary.creation());
      case Statement.AlterTable _ -> wording.retypes();
      case Statement.Call call -> call.procedure().equals("system.append");
      case null, default -> false;
    };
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
