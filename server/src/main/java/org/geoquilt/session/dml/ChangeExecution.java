package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.cluster.write.SkippedRows;
import org.geoquilt.cluster.write.WrittenItems;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.statement.Statement;

/**
 * Runs one INSERT, UPDATE, DELETE or MERGE. It joins its transaction's load before it looks at
 * anything, so that what it reads and what it writes belong to one snapshot.
 */
public final class ChangeExecution {
  private final StatementContext context;
  private final Statement.Change statement;
  private final Runnable checkpoint;
  private final Load load;
  private final Table table;
  private final boolean inBlock;
  private boolean isOutdated;
  private Optional<SkippedRows> skipped = Optional.empty();

  public ChangeExecution(
      StatementContext context, Statement.Change statement, boolean inBlock, Runnable checkpoint) {
    this.inBlock = inBlock;
    this.context = context;
    this.statement = statement;
    this.checkpoint = checkpoint;
    load = context.transaction().load(verb(statement));
    table = DmlStatements.target(context, statement.table());
  }

  private static String verb(Statement.Change change) {
    return switch (change) {
      case Statement.Insert _, Statement.Upsert _ -> "INSERT";
      case Statement.Update _ -> "UPDATE";
      case Statement.Delete _ -> "DELETE";
      case Statement.Merge _ -> "MERGE";
      case Statement.Returning returning -> verb(returning.change());
    };
  }

  public ChangeResult run() {
    String command = verb(statement).equals("INSERT") ? "INSERT 0" : verb(statement);
    if (!(statement instanceof Statement.Returning clause)) {
      long count = write(statement, Optional.empty());
      return new ChangeResult(command, count, List.of(), List.of(), List.of(), isOutdated);
    }
    Returning returning = new Returning(context, clause.outputs(), table);
    long count = write(clause.change(), Optional.of(returning::keep));
    return returning.result(command, count, isOutdated, checkpoint);
  }

  private long write(Statement.Change change, Optional<Consumer<Batch>> changedRows) {
    Transaction transaction = context.transaction();
    Supplier<Long> write = prepare(change, changedRows);
    WrittenItems written = new WrittenItems();
    long count;
    if (!(change instanceof Statement.Insert)) {
      count = load.recording(written, write);
      skipped.ifPresent(written::noteSkipped);
      isOutdated = !transaction.lock(written.toArray(), checkpoint);
    } else if (inBlock && transaction.locks().mayOffer()) {
      // An insert waits for nobody, but an upsert of one of its keys must wait for its block.
      count = load.recording(written, write);
      transaction.locks().offer(written.toArray());
    } else {
      count = write.get();
    }
    if (!isOutdated) {
      skipped.ifPresent(transaction::checkSkipped);
      transaction.checkKeys();
    }
    return count;
  }

  /**
   * Plans a change and fixes the snapshot that it reads. The result makes the change, and returns
   * the number of rows.
   */
  private Supplier<Long> prepare(Statement.Change change, Optional<Consumer<Batch>> changedRows) {
    if (!(change instanceof Statement.Insert || change instanceof Statement.Delete)) {
      context.transaction().checkCanUpdate(table);
    }
    return switch (change) {
      case Statement.Insert insert -> prepareWrite(insert, RowChanges.Kind.INSERT, changedRows);
      case Statement.Delete delete -> {
        context.transaction().noteDeletionFrom(table);
        yield prepareWrite(delete, RowChanges.Kind.DELETE, changedRows);
      }
      case Statement.Update update -> {
        Supplier<Long> write = prepareWrite(update, RowChanges.Kind.UPDATE, changedRows);
        yield DuplicateKeys.arePossibleByUpdate(table, update.columns())
            ? write
            : () -> load.keepingKeys(write);
      }
      case Statement.Upsert upsert -> {
        UpsertExecution execution =
            new UpsertExecution(
                context, load, table, upsert, checkpoint, changedRows.orElse(_ -> {}));
        yield () -> {
          long count = execution.run();
          skipped = Optional.of(execution.skipped()).filter(rows -> rows.ids().length > 0);
          return count;
        };
      }
      case Statement.Merge merge -> prepareMerge(merge);
      case Statement.Returning _ -> throw new IllegalArgumentException("RETURNING is not nested");
    };
  }

  private Supplier<Long> prepareWrite(
      Statement.Change change, RowChanges.Kind kind, Optional<Consumer<Batch>> changedRows) {
    RowChanges changes = RowChanges.of(table, kind, context.plan(change).plan());

    WriteExecution execution = new WriteExecution(context, load, changes, checkpoint);
    return changedRows.isEmpty()
        ? execution::run
        : () -> execution.throughGateway((_, stored) -> changedRows.get().accept(stored));
  }

  /** All the actions are prepared before the first runs, so that none sees another's changes. */
  private Supplier<Long> prepareMerge(Statement.Merge merge) {
    PlannedQuery _ = context.plan(merge);
    List<Supplier<Long>> actions =
        merge.actions().stream().map(action -> prepare(action, Optional.empty())).toList();
    if (merge.actions().stream().allMatch(Statement.Insert.class::isInstance)) {
      return () -> actions.stream().mapToLong(Supplier::get).sum();
    }
    Plan matched = context.plan(merge.changedRowIds()).plan();
    requireDistinct(matched);
    long leastChanged =
        context.rights().isSubjectToPolicies(table)
            ? DmlStatements.drain(context.run(matched), checkpoint, _ -> {})
            : 0;
    return () -> {
      long all = 0;
      long inserted = 0;
      for (int at = 0; at < actions.size(); at++) {
        long rows = actions.get(at).get();
        all += rows;
        inserted += merge.actions().get(at) instanceof Statement.Insert ? rows : 0;
      }
      if (all - inserted < leastChanged) {
        throw NewRowPolicies.forbiddenTarget(table);
      }
      return all;
    };
  }

  private void requireDistinct(Plan rowIds) {
    Plan counts =
        new Aggregate(rowIds, List.of(0), List.of(PlanBuilder.call("count", Type.BIGINT)));
    Expr repeated = Expressions.call(">", PlanBuilder.lastColumn(counts), PlanBuilder.bigint(1));
    Plan first = new Limit(PlanBuilder.filter(counts, repeated), 0, 1);
    if (DmlStatements.drain(context.run(first), checkpoint, _ -> {}) > 0) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "MERGE command cannot affect row a second time",
          "Ensure that not more than one source row matches any one target row.",
          null);
    }
  }
}
