package org.geoquilt.session.dml;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.WrittenItems;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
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
import org.geoquilt.sql.translator.RecheckMarks;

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

  /** An upsert has proposed so many rows. */
  private long proposed;

  public ChangeExecution(
      StatementContext context, Statement.Change statement, boolean inBlock, Runnable checkpoint) {
    this.inBlock = inBlock;
    this.context = context;
    this.statement = statement;
    this.checkpoint = checkpoint;
    load = DmlStatements.loadFor(context, verb(statement), statement.table());
    TableLocks tableLocks = new TableLocks(context, checkpoint);
    if (!inBlock && statement.withoutReturning() instanceof Statement.Insert) {
      tableLocks.shareAppends(statement.table());
    } else {
      tableLocks.share(statement.table());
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
      if (!(change instanceof Statement.Insert)) {
        context.transaction().guards().checkChangedRows(table, change instanceof Statement.Delete);
      }
      new VolatileReadCheck(context, table, before, checkpoint)
          .run(statement, Math.max(count, proposed));
    }
    return count;
  }

  private long write(Statement.Change change, Optional<Returning> returning) {
    WrittenItems written = new WrittenItems(table.id());
    if (change instanceof Statement.Insert) {
      long count = load.recording(written, prepareWrite(plan(change), Optional.empty(), returning));
      locks.finishInsert(written, inBlock);
      return count;
    } else if (change instanceof Statement.Upsert upsert) {
      return upsert(upsert, written, returning);
    }
    return writeAndRecheck(change, written, returning);
  }

  /**
   * The writes of an UPDATE, a DELETE or a MERGE.
   *
   * @param matched the id of each row that a MERGE must change, once for each of its partners
   */
  private record Actions(List<PlannedChange> writes, Optional<Plan> matched) {
    Actions narrowedBy(RowRecheck recheck) {
      boolean joinsSubquery =
          writes.stream()
              .flatMap(write -> write.marks().stream())
              .anyMatch(RecheckMarks::joinsSubquery);
      return new Actions(
          writes.stream().map(write -> recheck.narrow(write, joinsSubquery)).toList(),
          matched.map(recheck::narrowIds));
    }

    Stream<Plan> plans() {
      return writes.stream().map(write -> write.changes().plan());
    }
  }

  /** Runs a change, and once more as a {@link RowRecheck} if others have changed its rows. */
  private long writeAndRecheck(
      Statement.Change change, WrittenItems written, Optional<Returning> returning) {
    Transaction transaction = context.transaction();
    Actions first = planActions(change);
    Snapshot before = transaction.contents();
    Supplier<Long> write = prepareActions(first, before, returning);
    Runnable undo = load.savepoint();
    // A row that matches twice may be about to go, so the MERGE waits for it before it fails.
    boolean matchesTwice = matchesTwice(first, before);
    long count =
        matchesTwice ? noteMatched(first, before, written) : load.recording(written, write);
    if (!(locks.finishChange(written, Optional.empty())
        instanceof StatementLocks.Outdated outdated)) {
      if (matchesTwice) {
        throw secondMatch();
      }
      return count;
    }
    isOutdated = true;
    if (outdated.candidates().isEmpty()) {
      return count;
    }
    undo.run();
    returning.ifPresent(Returning::clear);
    context.invalidShapes().reset();
    RowRecheck recheck =
        new RowRecheck(
            change,
            table,
            outdated.candidates().get(),
            new EarlierTables(before),
            new ArrayList<>());
    Actions again = recheck.otherForm().map(this::planActions).orElse(first);
    Actions narrowed = again.narrowedBy(recheck);
    transaction.moveToLatestSnapshot();
    Snapshot latest = transaction.contents();
    Optional<Snapshot> snapshot = recheck.before().beside(latest, again.plans());
    long[] untouched = recheck.candidates().untouched();
    if (snapshot.isPresent()
        && recheck.before().areDefinedAlikeIn(latest, again.plans())
        && load.countSeen(table.id(), untouched, transaction.loadQueries()) == untouched.length) {
      recheck.doubts().forEach(rows -> requireNone(rows, snapshot));
      if (matchesTwice && matchesTwice(narrowed, snapshot.get())) {
        throw secondMatch();
      }
      WrittenItems rewritten = new WrittenItems(table.id());
      count = load.recording(rewritten, prepareActions(narrowed, snapshot.get(), returning));
      isOutdated =
          locks.finishChange(rewritten, Optional.empty()) instanceof StatementLocks.Outdated;
    }
    return count;
  }

  private void requireNone(Plan rowsInDoubt, Optional<Snapshot> snapshot) {
    if (hasRow(rowsInDoubt, snapshot)) {
      throw StatementLocks.concurrentUpdate();
    }
  }

  private boolean hasRow(Plan rows, Optional<Snapshot> snapshot) {
    Plan first = new Limit(rows, 0, 1);
    return DmlStatements.drain(DmlStatements.run(context, first, snapshot), checkpoint, _ -> {})
        > 0;
  }

  private PlannedChange plan(Statement.Change change) {
    return PlannedChange.of(change, table, context);
  }

  private Supplier<Long> prepareWrite(
      PlannedChange planned, Optional<Snapshot> snapshot, Optional<Returning> returning) {
    WriteExecution execution =
        new WriteExecution(context, load, planned.changes(), snapshot, checkpoint);
    Supplier<Long> write =
        returning.isEmpty() ? execution::run : () -> execution.returning(returning.get()::keep);
    return planned.statement() instanceof Statement.Update update
            && !DuplicateKeys.arePossibleByUpdate(table, update.columns())
        ? () -> load.keepingKeys(write)
        : write;
  }

  private long upsert(
      Statement.Upsert upsert, WrittenItems written, Optional<Returning> returning) {
    UpsertExecution execution =
        new UpsertExecution(
            context,
            load,
            table,
            upsert,
            checkpoint,
            rows -> returning.ifPresent(clause -> clause.keep(rows)));
    try {
      long count = load.recording(written, execution::run);
      proposed = execution.proposedRows();
      if (execution.assignsKeys()) {
        locks.awaitOwnerOfDuplicate();
      }
      isOutdated =
          locks.finishChange(written, Optional.of(execution.skipped()))
              instanceof StatementLocks.Outdated;
      return count;
    } catch (UpsertExecution.FailedUpdate failure) {
      isOutdated = locks.hasFailedOnOutdated(execution.skipped(), written);
      if (!isOutdated) {
        throw failure.error();
      }
      return 0;
    }
  }

  private Actions planActions(Statement.Change change) {
    if (!(change instanceof Statement.Merge merge)) {
      return new Actions(List.of(plan(change)), Optional.empty());
    }
    PlannedQuery _ = context.plan(merge);
    List<PlannedChange> writes = merge.actions().stream().map(this::plan).toList();
    if (merge.actions().stream().allMatch(Statement.Insert.class::isInstance)) {
      return new Actions(writes, Optional.empty());
    }
    Plan matched = context.plan(merge.changedRowIds()).plan();
    return new Actions(writes, Optional.of(matched));
  }

  /**
   * Prepares all the actions before the first runs, so that none sees another's changes. The result
   * makes the changes, and returns the number of rows.
   */
  private Supplier<Long> prepareActions(
      Actions planned, Snapshot snapshot, Optional<Returning> returning) {
    List<Supplier<Long>> actions =
        planned.writes().stream()
            .map(write -> prepareWrite(write, Optional.of(snapshot), returning))
            .toList();
    long leastChanged =
        planned
            .matched()
            .filter(_ -> context.rights().isSubjectToPolicies(table))
            .map(ids -> DmlStatements.run(context, ids, Optional.of(snapshot)))
            .map(ids -> DmlStatements.drain(ids, checkpoint, _ -> {}))
            .orElse(0L);
    return () -> {
      long all = 0;
      long inserted = 0;
      for (int at = 0; at < actions.size(); at++) {
        long rows = actions.get(at).get();
        all += rows;
        inserted += planned.writes().get(at).changes().removes() ? 0 : rows;
      }
      if (all - inserted < leastChanged) {
        throw NewRowPolicies.forbiddenTarget(table);
      }
      return all;
    };
  }

  private boolean matchesTwice(Actions actions, Snapshot snapshot) {
    if (actions.matched().isEmpty()) {
      return false;
    }
    Plan counts =
        new Aggregate(
            actions.matched().get(), List.of(0), List.of(PlanBuilder.call("count", Type.BIGINT)));
    Expr repeated = Expressions.call(">", PlanBuilder.lastColumn(counts), PlanBuilder.bigint(1));
    return hasRow(PlanBuilder.filter(counts, repeated), Optional.of(snapshot));
  }

  /** Notes the rows of a MERGE as those to lock, and changes none. */
  private long noteMatched(Actions actions, Snapshot snapshot, WrittenItems written) {
    return DmlStatements.drain(
        DmlStatements.run(context, actions.matched().orElseThrow(), Optional.of(snapshot)),
        checkpoint,
        ids ->
            written.noteDeleted(
                LongArrayList.wrap(((LongVector) ids.column(0).flat()).values(), ids.size())));
  }

  private static SqlException secondMatch() {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION,
        "MERGE command cannot affect row a second time",
        "Ensure that not more than one source row matches any one target row.",
        null);
  }
}
