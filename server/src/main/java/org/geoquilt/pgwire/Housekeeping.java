package org.geoquilt.pgwire;

import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.session.Command;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/**
 * The statements by which drivers and pools reset a connection. They read no table and store no
 * row. Every other statement is called work.
 */
final class Housekeeping {
  /** No driver's reset is longer, so a longer message is not parsed to find out. */
  static final int MAX_BYTES = 1024;

  private static final String UNLOCK_ALL = "select pg_advisory_unlock_all ( )";

  private Housekeeping() {}

  /** Whether a text holds no work. A block that the text both begins and ends is none either. */
  static boolean coversAll(String sql) {
    try {
      List<Command> commands = Command.parse(sql);
      boolean endsBlock = commands.getLast().statement() instanceof Statement.Rollback;
      return commands.stream()
          .allMatch(
              each -> covers(each) || (endsBlock && each.statement() instanceof Statement.Begin));
    } catch (SqlException _) {
      return false;
    }
  }

  /** COMMIT and ROLLBACK count, since they have nothing to end unless work has come before them. */
  static boolean covers(Command command) {
    return switch (command.statement()) {
      case null -> true;
      case Statement.Commit _,
          Statement.Rollback _,
          Statement.Deallocate _,
          Statement.DiscardAll _,
          Statement.DiscardTemp _,
          Statement.DiscardSequences _,
          Statement.SetModes _ ->
          true;
      case Statement.Close close -> close.cursor() == null;
      case Statement.Set set ->
          set.name().equals("search_path")
              || (set.value() == null && List.of("all", "role").contains(set.name()));
      case Statement.NoOp idle -> List.of("UNLISTEN", "DISCARD PLANS").contains(idle.tag());
      case Statement.Query query ->
          query.tokens().getFirst().is("select")
              && query.tokens().size() < UNLOCK_ALL.length()
              && Token.written(query.tokens()).strip().equals(UNLOCK_ALL);
      default -> false;
    };
  }
}
