package org.geoquilt.session.dml;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.RecheckMarks;

/**
 * Computes RETURNING. It keeps the columns that the list reads, of each changed row, and evaluates
 * the list once all are in, however few the client fetches.
 */
final class Returning {
  private static final long MAX_BYTES = 16 << 20;

  private final StatementContext context;
  private final Statement.ReturningList list;
  private final Table table;

  /** The list as a query of the whole table, which is never run. */
  private final PlannedQuery ofTable;

  private final BitSet columnsRead;

  /** What subqueries in the list see. It is empty if the list reads only the changed row. */
  private final Optional<Snapshot> snapshot;

  /** The committed version with which the statement has begun. */
  private final long firstVersion;

  private final List<Batch> changed = new ArrayList<>();
  private long bytes;

  /** It must be made before the statement changes any row. */
  Returning(StatementContext context, Statement.ReturningList list, Table table) {
    this.context = context;
    this.list = list;
    this.table = table;
    firstVersion = context.transaction().base().version();

    ofTable = context.plan(list);
    Optional<List<Expr>> values = valuesOfOneRow(ofTable.plan());
    columnsRead =
        values.map(PlanBuilder::inputs).orElse(PlanBuilder.range(0, table.columns().size()));
    snapshot =
        values.isPresent()
            ? Optional.empty()
            : Optional.of(context.queries().request(ofTable.plan()).snapshot());
  }

  /** Returns the plan's columns as expressions over the table's, if it only projects a scan. */
  private Optional<List<Expr>> valuesOfOneRow(Plan plan) {
    return switch (plan) {
      case Scan scan
          when Collections.indexOfSubList(
                  scan.columns(), PlanBuilder.positions(0, table.columns().size()))
              == 0 ->
          Optional.of(PlanBuilder.columns(scan));
      // Policies and column grants put the table behind a barrier, which has its columns.
      case Fence barrier when barrier.secures() -> Optional.of(PlanBuilder.columns(barrier));
      case Project(Plan input, List<Expr> values) ->
          valuesOfOneRow(input)
              .map(below -> values.stream().map(each -> PlanBuilder.through(below, each)).toList());
      default -> Optional.empty();
    };
  }

  /** Takes rows with all the table's columns, as they are stored or were before their deletion. */
  void keep(Batch rows) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < table.columns().size(); column++) {
      if (columnsRead.get(column)) {
        columns.add(rows.column(column).flat());
        count(new Batch(rows.size(), List.of(columns.getLast())));
      } else {
        columns.add(Vector.constant(table.columns().get(column).type(), null, rows.size()));
      }
    }
    changed.add(new Batch(rows.size(), columns));
  }

  /** Forgets the rows so far, whose changes were taken back. */
  void clear() {
    changed.clear();
    bytes = 0;
  }

  private void count(Batch rows) {
    bytes += HeapSize.of(rows);
    if (bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "RETURNING is limited to " + MAX_BYTES + " bytes");
    }
  }

  ChangeResult result(String command, long count, boolean isOutdated, Runnable checkpoint) {
    if (isOutdated) {
      // The statement runs again, so the list must neither fail nor draw numbers for these rows.
      clear();
    }
    List<Batch> rows =
        plainColumns()
            .map(positions -> changed.stream().map(batch -> batch.select(positions)).toList())
            .orElseGet(() -> evaluate(checkpoint));
    return new ChangeResult(command, count, ofTable.columns(), ofTable.origins(), rows, isOutdated);
  }

  /** Returns the positions of the listed columns, if nothing else is listed. */
  private Optional<List<Integer>> plainColumns() {
    return valuesOfOneRow(ofTable.plan())
        .filter(_ -> columnsRead.length() <= table.columns().size())
        .filter(values -> values.stream().allMatch(Expr.Input.class::isInstance))
        .map(values -> values.stream().map(value -> ((Expr.Input) value).index()).toList());
  }

  private List<Batch> evaluate(Runnable checkpoint) {
    List<Batch> results = new ArrayList<>();
    bytes = 0;
    // An uncorrelated subquery has one value for all rows, and so they must share one plan.
    for (List<Batch> rows :
        Lists.partition(changed, snapshot.isPresent() ? Integer.MAX_VALUE : 1)) {
      DmlStatements.drain(
          run(context.plan(new Statement.OverRows(table.columns(), rows, list.ofRows()))),
          checkpoint,
          result -> {
            results.add(result.flat());
            count(results.getLast());
          });
    }
    return results;
  }

  /** A volatile function sees what its statement has waited for, though a subquery does not. */
  private BatchSource run(PlannedQuery query) {
    Transaction transaction = context.transaction();
    Optional<RecheckMarks> marks = query.recheckMarks();
    if (snapshot.isEmpty()
        || transaction.base().version() == firstVersion
        || marks.stream()
            .noneMatch(known -> Scan.allIn(query.plan()).anyMatch(known::readsLatestRows))) {
      return DmlStatements.run(context, query.plan(), snapshot);
    }
    EarlierTables earlier = new EarlierTables(snapshot.get());
    Stream<Plan> ofSubqueries =
        Scan.allIn(query.plan())
            .filter(scan -> !marks.get().readsLatestRows(scan))
            .map(Plan.class::cast);
    Snapshot both =
        earlier
            .beside(transaction.contents(), ofSubqueries)
            .orElseThrow(StatementLocks::concurrentUpdate);
    return DmlStatements.run(context, earlier.read(query.plan(), marks), Optional.of(both));
  }
}
