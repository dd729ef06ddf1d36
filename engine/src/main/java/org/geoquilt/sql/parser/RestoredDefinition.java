package org.geoquilt.sql.parser;

import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.statement.Statement;

/**
 * An allow list for SQL from a backup. {@code CALL system.define(kind, name, sql)} stands for the
 * statement in its last argument, if that is one such as {@code system.definitions} gives: it
 * defines that one thing, runs no query and replaces nothing.
 */
record RestoredDefinition(String kind, String name) {
  static final String PROCEDURE = "system.define";

  Statement parse(String sql) {
    List<Statement> statements = StatementParser.parse(sql);
    if (statements.size() != 1 || !isAllowed(statements.getFirst())) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "this is not just the definition of the %s \"%s\"".formatted(kind, name));
    }
    return statements.getFirst();
  }

  private boolean isAllowed(Statement statement) {
    return switch (statement) {
      case Statement.CreateTable table -> is("table", table.table()) && !table.ifNotExists();
      case Statement.CreateView(Statement.CreateTableAs rows, boolean replaces, boolean stored) ->
          (is("view", rows.table()) || (stored && is("table", rows.table())))
              && !replaces
              && !rows.ifNotExists()
              && !(stored && rows.withData());
      case Statement.Call(String procedure, List<String> arguments) ->
          procedure.equals("system.advance")
              && arguments.size() == 2
              && is("counter", arguments.getFirst());
      case Statement.DefineUser user -> user.isNew() && is("user", user.name());
      case Statement.SetForRole(String role, Statement.Set change) ->
          change.value() != null && !"".equals(role) && is("setting", role == null ? "" : role);
      default -> false;
    };
  }

  private boolean is(String actualKind, String actualName) {
    return kind.equals(actualKind) && name.equals(actualName);
  }
}
