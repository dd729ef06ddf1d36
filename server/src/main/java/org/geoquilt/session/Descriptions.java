package org.geoquilt.session;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.session.query.Cursors;
import org.geoquilt.session.query.QueryStatements;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.StatementDescription;
import org.geoquilt.sql.statement.Statement;

/** The answers to Describe: the parameters and rows of each kind of statement, which is not run. */
record Descriptions(StatementContext context, Settings settings, Cursors cursors) {
  StatementDescription of(Statement statement, List<Type> declared) {
    return switch (statement) {
      case Statement.Temporary(Statement.CreateTableAs create) ->
          Planner.describe(create, context, declared);
      case Statement.Plannable query -> Planner.describe(query, context, declared);
      case Statement.Explain explain ->
          new StatementDescription(
              Planner.describe(explain.statement(), context, declared).parameters(),
              QueryStatements.columns(explain));
      case Statement.AlterTable alter when alter.answer() != null ->
          new StatementDescription(declared, alter.answer().columns());
      case Statement.DropGeometryTable drop ->
          new StatementDescription(declared, drop.answer().columns());
      case Statement.Show show ->
          new StatementDescription(declared, QueryStatements.show(show, settings).columns());
      case Statement.Fetch fetch -> {
        StatementDescription rows = cursors.describe(fetch.cursor());
        yield new StatementDescription(declared, rows.columns(), rows.origins());
      }
      case null, default -> new StatementDescription(declared, List.of());
    };
  }
}
