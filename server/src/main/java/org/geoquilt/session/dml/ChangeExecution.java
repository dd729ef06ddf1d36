package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.cluster.write.SkippedRows;
import org.geoquilt.cluster.write.WrittenItems;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.VolatileReads;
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
  private final StatementLocks locks;
  private final boolean inBlock;
  private boolean isOutdated;

  /** It is present once an upsert has run. */
  private Optional<SkippedRows> skipped = Optional.empty();

  /** An upsert has proposed so many rows. */
  private long proposed;

  public ChangeExecution(
      StatementContext context, Statement.Change statement, boolean inBlock, Runnable checkpoint) {
    this.inBlock = inBlock;
    this.context = context;
    this.statement = statement;
    this.checkpoint = checkpoint;
    load = context.transaction().load(verb(statement));
    // A lone INSERT is the usual load of a feed, which must not depend on the keeper of locks.
    if (inBlock || !(statement.withoutReturning() instanceof Statement.Insert)) {
      new TableLocks(context, checkpoint).share(load, statement.table());
    }
    table = DmlStatements.target(context, statement.table());
    locks = new StatementLocks(context, load, checkpoint);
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
    // Subqueries go on reading this snapshot, even if the load moves to a later one after a wait.
    try (SnapshotPin _ = context.transaction().pin().orElseThrow().share()) {
      return runPinned();
    }
  }

  private ChangeResult runPinned() {
    String command = verb(statement).equals("INSERT") ? "INSERT 0" : verb(statement);
    if (!(statement instanceof Statement.Returning clause)) {
      long count = writeAndCheck(Optional.empty());
      return new ChangeResult(command, count, List.of(), List.of(), List.of(), isOutdated);
    }
    Returning returning = new Returning(context, clause.outputs(), table);
    long count = writeAndCheck(Optional.of(returning));
    return returning.result(command, count, isOutdated, checkpoint);
  }

  private long writeAndCheck(Optional<Returning> returning) {
    Statement.Change change = statement.withoutReturning();
    Optional<Snapshot> before =
        change instanceof Statement.Insert
                && !VolatileReads.mayChooseRows(change.query(), context.names())
            ? Optional.empty()
            : Optional.of(context.transaction().contents());
    long count = write(change, returning);
    if (count > 0 && !isOutdated) {
      new VolatileReadCheck(context, table, before, checkpoint)
          .run(statement, Math.max(count, proposed));
    }
    return count;
  }

  private long write(Statement.Change change, Optional<Returning> returning) {
    if (change instanceof Statement.Update || change instanceof Statement.Delete) {
      return writeAndRecheck(change, returning);
    }
    WrittenItems written = new WrittenItems(table.id());
    long count = load.recording(written, prepare(change, returning));
    if (change instanceof Statement.Insert) {
      locks.finishInsert(written, inBlock);
    } else {
      isOutdated = locks.finishChange(written, skipped) instanceof StatementLocks.Outdated;
    }
    return count;
  }

  /** Runs an UPDATE or a DELETE, and once more as a {@link RowRecheck} if its rows have changed. */
  private long writeAndRecheck(Statement.Change change, Optional<Returning> returning) {
    Transaction transaction = context.transaction();
    RowRecheck recheck = new RowRecheck(plan(change), transaction.contents());
    Supplier<Long> first =
        prepareWrite(change, recheck.changes(), Optional.of(recheck.before()), returning);
    Runnable undo = load.savepoint();
    WrittenItems written = new WrittenItems(table.id());
    long count = load.recording(written, first);
    if (!(locks.finishChange(written, skipped) instanceof StatementLocks.Outdated outdated)) {
      return count;
    }
    isOutdated = true;
    if (outdated.candidates().isEmpty()) {
      return count;
    }
    StatementLocks.Candidates candidates = outdated.candidates().get();
    RowChanges narrowed = recheck.narrowedTo(candidates, change, context.names());
    undo.run();
    returning.ifPresent(Returning::clear);
    context.invalidShapes().reset();
    transaction.moveToLatestSnapshot();
    Optional<Snapshot> snapshot = recheck.snapshotWith(transaction.contents());
    long[] untouched = candidates.untouched();
    if (snapshot.isPresent()
        && load.countSeen(table.id(), untouched, transaction.loadQueries()) == untouched.length) {
      written = new WrittenItems(table.id());
      count = load.recording(written, prepareWrite(change, narrowed, snapshot, returning));
      isOutdated = locks.finishChange(written, skipped) instanceof StatementLocks.Outdated;
    }
    return count;
  }

  /**
   * Plans a change and fixes the snapshot that it reads. The result makes the change, and returns
   * the number of rows.
   */
  private Supplier<Long> prepare(Statement.Change change, Optional<Returning> returning) {
    return switch (change) {
      case Statement.Insert _, Statement.Delete _, Statement.Update _ ->
          prepareWrite(change, plan(change), Optional.empty(), returning);
      case Statement.Upsert upsert -> prepareUpsert(upsert, returning);
      case Statement.Merge merge -> prepareMerge(merge);
      case Statement.Returning _ -> throw new IllegalArgumentException("RETURNING is not nested");
    };
  }

  /** Plans an INSERT, an UPDATE or a DELETE. */
  private RowChanges plan(Statement.Change change) {
    RowChanges.Kind kind = RowChanges.Kind.INSERT;
    if (change instanceof Statement.Update) {
      kind = RowChanges.Kind.UPDATE;
      context.transaction().guards().checkCanUpdate(table);
    } else if (change instanceof Statement.Delete) {
      kind = RowChanges.Kind.DELETE;
      context.transaction().guards().noteDeletionFrom(table);
    }
    return RowChanges.of(table, kind, context.plan(change).plan())
        .assigning(change instanceof Statement.Update update ? update.columns() : List.of());
  }

  private Supplier<Long> prepareWrite(
      Statement.Change change,
      RowChanges changes,
      Optional<Snapshot> snapshot,
      Optional<Returning> returning) {
    WriteExecution execution = new WriteExecution(context, load, changes, snapshot, checkpoint);
    Supplier<Long> write =
        returning.isEmpty()
            ? execution::run
            : () -> execution.throughGateway((_, stored) -> returning.get().keep(stored));
    return change instanceof Statement.Update update
            && !DuplicateKeys.arePossibleByUpdate(table, update.columns())
        ? () -> load.keepingKeys(write)
        : write;
  }

  private Supplier<Long> prepareUpsert(Statement.Upsert upsert, Optional<Returning> returning) {
    context.transaction().guards().checkCanUpdate(table);
    UpsertExecution execution =
        new UpsertExecution(
            context,
            load,
            table,
            upsert,
            checkpoint,
            rows -> returning.ifPresent(clause -> clause.keep(rows)));
    return () -> {
      long count = execution.run();
      skipped = Optional.of(execution.skipped());
      proposed = execution.proposedRows();
      return count;
    };
  }

  /** All the actions are prepared before the first runs, so that none sees another's changes. */
  private Supplier<Long> prepareMerge(Statement.Merge merge) {
    context.transaction().guards().checkCanUpdate(table);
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
