package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.RecheckMarks;

/** An INSERT, an UPDATE or a DELETE with its plan. It may be one action of a MERGE. */
record PlannedChange(Statement.Change statement, RowChanges changes, Optional<RecheckMarks> marks) {
  static PlannedChange of(Statement.Change change, Table table, StatementContext context) {
    RowChanges.Kind kind = RowChanges.Kind.INSERT;
    if (change instanceof Statement.Update) {
      kind = RowChanges.Kind.UPDATE;
    } else if (change instanceof Statement.Delete) {
      kind = RowChanges.Kind.DELETE;
    }
    PlannedQuery query = context.plan(change);
    RowChanges changes =
        RowChanges.of(table, kind, query.plan())
            .assigning(change instanceof Statement.Update update ? update.columns() : List.of());
    return new PlannedChange(change, changes, query.recheckMarks());
  }

  PlannedChange withPlan(Plan plan) {
    return new PlannedChange(
        statement,
        new RowChanges(
            changes.table(), changes.kind(), plan, changes.numbered(), changes.updatedColumns()),
        marks);
  }
}
