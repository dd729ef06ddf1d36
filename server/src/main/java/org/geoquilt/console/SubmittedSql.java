package org.geoquilt.console;

import java.util.List;
import org.geoquilt.catalog.Role;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.session.Command;
import org.geoquilt.session.access.RequiredRoles;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/** The statements of one request, and what can be told of them before they run. */
record SubmittedSql(List<Command> commands) {
  static boolean mayWrite(Statement statement) {
    return statement instanceof Statement.UserManagement
        || RequiredRoles.neededFor(statement, "").orElse(Role.READER) != Role.READER;
  }

  private static boolean movesSequence(Token token) {
    return token.names(SequenceCalls.NEXTVAL) || token.names(SequenceCalls.SETVAL);
  }

  /** Whether it is one query after any number of SETs, so that running it again changes nothing. */
  boolean isDownloadable() {
    return !commands.isEmpty()
        && commands.getLast().statement() instanceof Statement.Query query
        && query.tokens().stream().noneMatch(SubmittedSql::movesSequence)
        && commands.stream()
            .limit(commands.size() - 1L)
            .allMatch(command -> command.statement() instanceof Statement.Set);
  }

  /**
   * Returns the position of the query that may stop at the rows that the page shows, or -1. It is
   * the last one of a script that writes nothing, since an error in a later row would have undone
   * the writes and prevented the other queries.
   */
  int stoppableQuery() {
    int last = -1;
    for (int at = 0; at < commands.size(); at++) {
      Statement statement = commands.get(at).statement();
      if (mayWrite(statement)) {
        return -1;
      } else if (commands.get(at).returnsRows()) {
        last = at;
      }
    }
    return last;
  }
}
