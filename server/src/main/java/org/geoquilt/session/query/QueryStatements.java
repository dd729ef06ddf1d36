package org.geoquilt.session.query;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.data.format.Json;
import org.geoquilt.data.format.copy.CopyWriter;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.CopyOutput;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.statement.LazySource;
import org.geoquilt.session.statement.ResultForm;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.statement.Statement;

/** Runs the statements that give rows and change nothing: queries, COPY TO, EXPLAIN and SHOW. */
public final class QueryStatements {
  private QueryStatements() {}

  public static StatementResult query(Statement.Query statement, StatementContext context) {
    PlannedQuery query = context.plan(statement);
    return new StatementResult.Rows(
        query.columns(),
        query.origins(),
        context.queries().start(query.plan()),
        false,
        n -> "SELECT " + n);
  }

  public static StatementResult copy(Statement.CopyTo copy, StatementContext context) {
    PlannedQuery query =
        copy.options().isBackup() && copy.wholeTable() != null
            ? storedRows(context.table(copy.wholeTable()), context)
            : context.plan(copy);
    CopyWriter writer = new CopyWriter(copy.options(), query.columns());
    String zone = SessionZone.current().getId();
    UnaryOperator<Plan> encoding =
        rows -> new CopyOutput(rows, query.columns(), copy.options(), zone);
    return new StatementResult.CopyOut(
        writer, context.queries().start(query.plan(), new ResultForm.Encoded(encoding)));
  }

  private static PlannedQuery storedRows(Table table, StatementContext context) {
    if (!table.storesRows()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + table.name() + "\" stores no rows");
    }
    return Planner.planStoredRows(table, context);
  }

  public static StatementResult explain(
      Statement.Explain explain, StatementContext context, QueryDriver driver) {
    if (explain.analyze() && !(explain.statement() instanceof Statement.Query)) {
      throw SqlException.unsupported("EXPLAIN ANALYZE of anything but a query");
    }
    StatementRights rights = context.rights();
    rights.noteShowsPlan();
    Plan plan = context.plan(explain.statement()).plan();
    Disclosure shown =
        Disclosure.of(
            rights.authority(), rights.conceals(), context.transaction().access()::latest);
    BatchSource lines;
    if (shown == Disclosure.NOTHING) {
      lines = lines(Disclosure.NO_PLAN, explain, context);
    } else if (explain.analyze()) {
      Query query = context.queries().start(plan);
      lines =
          new LazySource(() -> lines(driver.analyze(query, shown), explain, context), query::close);
    } else {
      lines = lines(context.queries().explain(plan, shown), explain, context);
    }
    return new StatementResult.Rows(columns(explain), lines, false, _ -> "EXPLAIN");
  }

  public static List<Column> columns(Statement.Explain explain) {
    return List.of(new Column("QUERY PLAN", explain.json() ? Type.JSON : Type.TEXT));
  }

  public static StatementResult.Rows show(Statement.Show show, Settings settings) {
    List<Column> columns;
    List<Object[]> rows;
    if (show.name().equals("all")) {
      columns = List.of(new Column("name", Type.TEXT), new Column("setting", Type.TEXT));
      rows =
          settings.all().entrySet().stream()
              .map(each -> new Object[] {each.getKey(), each.getValue()})
              .toList();
    } else {
      Setting known = Setting.KNOWN.get(show.name());
      columns = List.of(new Column(known == null ? show.name() : known.name(), Type.TEXT));
      String value = settings.get(show.name());
      rows = List.<Object[]>of(new Object[] {value});
    }
    Batch batch = Batch.ofRows(columns.stream().map(Column::type).toList(), rows);
    return new StatementResult.Rows(columns, BatchSource.of(List.of(batch)), false, _ -> "SHOW");
  }

  private static BatchSource lines(
      List<String> text, Statement.Explain explain, StatementContext context) {
    List<String> lines = explain.json() ? List.of(json(text)) : text;
    return context
        .memory()
        .holding(List.of(new Batch(lines.size(), List.of(Vector.of(Type.TEXT, lines.toArray())))));
  }

  /** QGIS looks for "Plan Rows" here, and takes the count for unknown if there is none. */
  private static String json(List<String> lines) {
    return lines.stream()
        .map(Json::quote)
        .collect(Collectors.joining(", ", "[{\"Plan\": {\"Lines\": [", "]}}]"));
  }
}
