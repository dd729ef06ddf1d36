package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.RowSecurity;

/**
 * Refuses the new rows that a table's policies do not allow. A condition may read other tables, so
 * each batch is tested by a query, on the snapshot from before the statement.
 */
final class NewRowPolicies {
  private final StatementContext context;
  private final Table table;
  private final Policy.Command command;
  private final Snapshot snapshot;

  private NewRowPolicies(StatementContext context, Table table, Policy.Command command) {
    this.context = context;
    this.table = table;
    this.command = command;
    Batch none = Batch.ofRows(table.columns().stream().map(Column::type).toList(), List.of());
    snapshot = context.queries().request(passing(none, UnaryOperator.identity())).snapshot();
  }

  /** Returns nothing if the table's policies do not apply to the statement's role. */
  static Optional<NewRowPolicies> of(
      StatementContext context, Table table, Policy.Command command) {
    return context.rights().isSubjectToPolicies(table)
        ? Optional.of(new NewRowPolicies(context, table, command))
        : Optional.empty();
  }

  /** Returns the error for a row that an upsert or a MERGE has matched, and may not change. */
  static SqlException forbiddenTarget(Table table) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "target row violates row-level security policy (USING expression) for table \""
            + table.name()
            + "\"");
  }

  private Plan passing(Batch rows, UnaryOperator<Plan> initPlans) {
    return PlanBuilder.project(
        RowSecurity.filterNewRows(rows, table, command, context, initPlans), List.of(Expr.TRUE));
  }

  private long query(Plan plan, Consumer<Batch> rows) {
    QueryRequest planned = context.queries().request(plan);
    QueryRequest request =
        new QueryRequest(
            planned.plan(), snapshot, planned.client(), planned.sql(), planned.exchangeLimits());
    return DmlStatements.drain(
        context.queries().run(request, QueryDriver.plan(request)), () -> {}, rows);
  }

  /** Fails with 42501 unless all the rows pass. */
  void check(Batch rows) {
    UnaryOperator<Plan> initPlans =
        context.initPlans().forPlanning(List.of(table.id(), command), this::query);
    if (query(passing(rows, initPlans), _ -> {}) < rows.size()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "new row violates row-level security policy for table \"" + table.name() + "\"");
    }
  }
}
