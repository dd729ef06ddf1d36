package org.geoquilt.session.dml;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.VolatileReads;
import org.geoquilt.sql.statement.Statement;

/**
 * Refuses a change, once it is made, if its {@link VolatileReads} might have given other rows in
 * PostgreSQL. They cannot where the first row that is written is also the last that is found.
 *
 * @param before all that the statement saw when it began. Most INSERTs need none
 */
record VolatileReadCheck(
    StatementContext context, Table table, Optional<Snapshot> before, Runnable checkpoint) {
  /**
   * Checks a statement that has written at least one row.
   *
   * @param rows how many it has computed, which for an upsert includes those that it has skipped
   */
  void run(Statement.Change statement, long rows) {
    Statement.Change change = statement.withoutReturning();
    List<Statement.Change> parts = partsOf(change);
    VolatileReads reads = new VolatileReads(parts, table, context.names());
    if (statement instanceof Statement.Returning returning) {
      List<VolatileReads.Read> afterWrite = reads.in(returning.outputs().query());
      if (!afterWrite.isEmpty()) {
        throw refusal(afterWrite.getFirst());
      }
    }
    for (Statement.Change part : parts) {
      boolean choosesRows =
          !(change instanceof Statement.Upsert && part instanceof Statement.Update);
      for (VolatileReads.Read read : reads.in(part.query())) {
        boolean mayDiffer =
            switch (read.timing()) {
              case ONCE -> false;
              case FOR_EACH_RESULT -> rows > 1;
              case FOR_EACH_CANDIDATE -> rows > 1 || (choosesRows && nowFindsAnotherRow(part));
            };
        if (mayDiffer) {
          throw refusal(read);
        }
      }
    }
  }

  private static List<Statement.Change> partsOf(Statement.Change change) {
    return switch (change) {
      case Statement.Upsert upsert when upsert.updates() ->
          List.of(upsert.insert(), upsert.update().apply(List.of()));
      case Statement.Upsert upsert -> List.of(upsert.insert());
      case Statement.Merge merge -> merge.actions();
      default -> List.of(change);
    };
  }

  private List<List<Object>> firstRows(Plan rows, Optional<Snapshot> snapshot) {
    List<List<Object>> found = new ArrayList<>();
    query(
        new Limit(rows, 0, 2),
        snapshot,
        batch ->
            IntStream.range(0, batch.size())
                .forEach(
                    row ->
                        found.add(
                            batch.columns().stream().map(column -> column.get(row)).toList())));
    return found;
  }

  /**
   * An INSERT may find the same source row again, and an UPDATE the row that it has just written,
   * under an id that is new.
   */
  private boolean nowFindsAnotherRow(Statement.Change part) {
    if (part instanceof Statement.Insert && before.isPresent()) {
      Plan source = context.plan(part.query()).plan();
      List<List<Object>> now = firstRows(source, Optional.empty());
      return !now.isEmpty() && !now.equals(firstRows(source, before));
    }
    Plan rows = context.plan(part).plan();
    if (!(part instanceof Statement.Update)) {
      return hasRow(rows, Optional.empty());
    }
    Plan ids = new Project(rows, List.of(PlanBuilder.columns(rows).get(table.columns().size())));
    Plan stored =
        new Scan(table.id(), table.name(), List.of(Scan.ROW_ID), List.of(Type.BIGINT), Expr.TRUE);
    return firstRows(ids, Optional.empty()).stream()
        .mapToLong(row -> (Long) row.getFirst())
        .mapToObj(
            id -> Expressions.call("=", PlanBuilder.lastColumn(stored), PlanBuilder.bigint(id)))
        .anyMatch(hasId -> hasRow(PlanBuilder.filter(stored, hasId), before));
  }

  private boolean hasRow(Plan rows, Optional<Snapshot> snapshot) {
    return query(new Limit(new Project(rows, List.of(Expr.TRUE)), 0, 1), snapshot, _ -> {}) > 0;
  }

  private long query(Plan plan, Optional<Snapshot> snapshot, Consumer<Batch> rows) {
    return DmlStatements.drain(DmlStatements.run(context, plan, snapshot), checkpoint, rows);
  }

  private static SqlException refusal(VolatileReads.Read read) {
    return SqlException.unsupported(
        "reading a statement's own writes in the volatile function " + read.function(),
        "Declare it STABLE if it should see the table as it was before the statement.");
  }
}
