package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.ViewQuery;
import org.geoquilt.sql.tree.ColumnNames;

/**
 * The entry to logical planning: turns statements into plans, which the optimiser has yet to see.
 * Any number of threads may use it.
 */
public final class Planner {
  private static final Set<SqlState> UNRESOLVED_CALL =
      Set.of(SqlState.UNDEFINED_FUNCTION, SqlState.AMBIGUOUS_FUNCTION);

  private Planner() {}

  /**
   * The rows of a statement. For INSERT they have exactly the table's columns; for DELETE they are
   * the row id of each deleted row, once, and its tiled geometry if the table has one; for UPDATE,
   * the table's columns with their new values, and then as for DELETE, in any order.
   *
   * @param parameters the values of $1, $2...; one of type UNKNOWN is read like a quoted literal
   */
  public static PlannedQuery plan(
      Statement.Plannable statement, NameEnvironment environment, List<Expr.Constant> parameters) {
    return plan(statement, environment, parameters, SharedWithQueries.of(statement));
  }

  /** Plans one part of a statement, whose other parts are given the same shared queries. */
  public static PlannedQuery plan(
      Statement.Plannable part,
      NameEnvironment environment,
      List<Expr.Constant> parameters,
      SharedWithQueries shared) {
    return run(part, environment, new Parameters(parameters), true, shared);
  }

  /**
   * The types of a statement's parameters and of the rows that {@link #plan} would give.
   *
   * @param declared the types that the client gave; those missing or UNKNOWN are inferred
   */
  public static StatementDescription describe(
      Statement.Plannable statement, NameEnvironment environment, List<Type> declared) {
    Parameters parameters = Parameters.placeholders(statement.query().parameterCount(), declared);
    List<Token> uses =
        statement.query().tokens().stream()
            .filter(token -> token.kind() == Token.Kind.PARAMETER)
            .toList();
    boolean repeats = Set.copyOf(uses).size() < uses.size();
    PlannedQuery query = null;
    while (query == null) {
      try {
        query = run(statement, environment, parameters, false, SharedWithQueries.of(statement));
      } catch (SqlException error) {
        // A use such as -$1 may have failed for want of the type that an earlier one gives.
        if (!repeats || !UNRESOLVED_CALL.contains(error.state()) || !parameters.typeLaterUses()) {
          throw error;
        }
      }
    }
    ExpressionExtractor.expressions(query.plan()).forEach(parameters::inferFrom);
    // The other uses of a parameter may have given the columns types that they will not have.
    return parameters.hasInferred() && repeats
        ? describe(statement, environment, parameters.types())
        : new StatementDescription(parameters.types(), query.columns(), query.origins());
  }

  /** The rows that a materialised view should hold. */
  public static PlannedQuery planView(Table view, NameEnvironment environment) {
    return planView(
        view,
        new StatementBindings(environment, new Parameters(List.of()), true, ColumnNames.ROW_ID));
  }

  private static PlannedQuery planView(Table view, StatementBindings bindings) {
    InlinedRefresh inlined = new InlinedRefresh(view, bindings.environment());
    if (inlined.applies()) {
      return inlined.plan(bindings);
    }
    return bindings.plan(
        names -> {
          names.access().beginRefresh(List.of());
          return new PlannedQuery(names.queryOf(view).result(names.withRows()), view.columns());
        });
  }

  /** A table's rows as they are stored: the id, and then every column. */
  public static PlannedQuery planStoredRows(Table table, NameEnvironment environment) {
    List<Column> columns =
        PlanBuilder.concat(table.columns(), List.of(new Column("oid", Type.BIGINT)));
    int width = table.columns().size();
    StatementBindings bindings =
        new StatementBindings(environment, new Parameters(List.of()), true, ColumnNames.ROW_ID);
    return QueryPlanner.keep(
        new PlannedQuery(bindings.access().storedRows(table, bindings), columns),
        PlanBuilder.concat(List.of(width), PlanBuilder.positions(0, table.namedColumns().size())));
  }

  /** Fails if a view's query no longer gives its columns. */
  public static void requireWorking(Table view, NameEnvironment environment) {
    PlannedQuery _ = planView(view, describing(environment));
  }

  /** Fails if the text that a backup would hold for a view cannot be planned. */
  public static void requireRestorable(Table view, NameEnvironment environment) {
    TableRule.View rule = view.view().orElseThrow();
    PlannedQuery _ =
        describeUnderPublicPath(
            ViewText.current(rule, environment.snapshot().namespace()), environment);
  }

  static PlannedQuery describeUnderPublicPath(String query, NameEnvironment environment) {
    return describing(environment)
        .underPublicPath()
        .plan(
            names ->
                new QueryPlanner(environment, names)
                    .select(new Statement.Query(Lexer.tokens(query))));
  }

  /** The columns that a view had in an earlier release, whose backup gives only their names. */
  public static List<Column> columnsOfEarlierView(
      Statement.CreateTableAs view, NameEnvironment environment) {
    PlannedQuery all;
    try {
      all =
          describing(environment)
              .plan(
                  earlier -> {
                    earlier.takeAliasesAsText();
                    return new QueryPlanner(environment, earlier).shown(view);
                  });
    } catch (SqlException error) {
      if (!error.blamesStatement()) {
        throw error;
      }
      all = describing(environment).plan(own -> new QueryPlanner(environment, own).shown(view));
    }
    List<String> names = all.columns().stream().map(Column::name).toList();
    PlannedQuery own =
        view.columns().isEmpty()
            ? all
            : QueryPlanner.keep(all, ViewQuery.positions(names, view.columns()));
    return QueryPlanner.renamed(own, view.columns()).columns();
  }

  private static StatementBindings describing(NameEnvironment environment) {
    return new StatementBindings(environment, new Parameters(List.of()), false, ColumnNames.ROW_ID);
  }

  private static PlannedQuery run(
      Statement.Plannable statement,
      NameEnvironment environment,
      Parameters parameters,
      boolean withRows,
      SharedWithQueries shared) {
    BiFunction<Statement.Plannable, String, PlannedQuery> withRowIdAs =
        (planned, rowId) ->
            new StatementBindings(environment, parameters, withRows, rowId)
                .reading(shared.clock())
                .plan(
                    bindings -> dispatch(planned, new QueryPlanner(environment, bindings, shared)));
    try (HeapGuard guard = new HeapGuard()) {
      guard.expect(StatementParser.BYTES_PER_TOKEN * statement.query().tokens().size());
      return withRowIdAs.apply(statement, ColumnNames.ROW_ID);
    } catch (SqlException error) {
      String rowId =
          RowIdColumn.nameIn(statement.query().tokens())
              .filter(_ -> error.state() == SqlState.UNDEFINED_COLUMN)
              .orElseThrow(() -> error);
      return withRowIdAs.apply(RowIdColumn.withPlacesAsIds(statement), rowId);
    }
  }

  private static PlannedQuery dispatch(Statement.Plannable statement, QueryPlanner queries) {
    CompoundDmlPlanner compound = new CompoundDmlPlanner(queries, part -> dispatch(part, queries));
    return switch (statement) {
      case Statement.Upsert upsert -> compound.upsert(upsert);
      case Statement.Merge merge -> compound.merge(merge);
      case Statement.Returning returning -> compound.returning(returning);
      case Statement.ReturningList outputs -> compound.outputs(outputs);
      case Statement.OverRows over -> {
        queries.bindings().bind(Statement.OverRows.NAME, over.columns(), over.rows());
        queries.bindings().replaceInitPlans(over.initPlans());
        yield queries.bindings().overWrittenRows(() -> dispatch(over.statement(), queries));
      }
      case Statement.Insert insert ->
          queries.bindings().storing(() -> new DmlPlanner(queries).insert(insert));
      case Statement.Delete delete ->
          queries.bindings().changing(() -> new DmlPlanner(queries).delete(delete));
      case Statement.Update update ->
          queries.bindings().changing(() -> new DmlPlanner(queries).update(update));
      case Statement.CreateTableAs create ->
          QueryPlanner.renamed(
              queries.bindings().storing(() -> queries.shown(create)), create.columns());
      case Statement.Query _, Statement.CopyTo _, Statement.Declare _ ->
          queries.environment().exportsRows()
              ? queries.bindings().storing(() -> queries.shown(statement))
              : queries.shown(statement);
    };
  }
}
