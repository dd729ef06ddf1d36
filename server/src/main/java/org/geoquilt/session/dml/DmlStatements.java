package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.WrittenItems;
import org.geoquilt.data.format.copy.CopyReader;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.runtime.SpareCores;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Runs TRUNCATE and COPY FROM, and fills new tables. Each joins its transaction's load before it
 * looks at anything, so that what it reads and what it writes belong to one snapshot.
 */
public final class DmlStatements {
  private final StatementContext context;
  private final Runnable checkpoint;

  public DmlStatements(StatementContext context, Runnable checkpoint) {
    this.context = context;
    this.checkpoint = checkpoint;
  }

  public TableLocks tableLocks() {
    return new TableLocks(context, checkpoint);
  }

  public StatementResult truncate(Statement.Truncate truncate) {
    context
        .transaction()
        .guards()
        .truncate(
            truncate.tables(),
            name -> truncated(name).id(),
            () ->
                tableLocks()
                    .exclude(
                        () -> truncate.tables().stream().map(this::truncated).toList(),
                        table -> isFailedByAppends(truncate, table)));
    if (truncate.restart()) {
      Load load = context.transaction().load("TRUNCATE");
      for (TableName name : truncate.tables()) {
        for (Sequence owned :
            context.snapshot().namespace().sequencesOwnedBy(context.table(name).oid())) {
          context.rights().require(authority -> authority.checkCanAlter(owned));
          load.ddl().restart(owned, new SequencePosition(owned.options().start(), false));
        }
      }
    }
    return new StatementResult.Done("TRUNCATE TABLE");
  }

  /**
   * A plain truncation spares the rows that others append. But they may take numbers that a restart
   * is to give again, and a block that moves the table's rows elsewhere may go on doing so.
   */
  private boolean isFailedByAppends(Statement.Truncate truncate, Table table) {
    return context.transaction().guards().hasCopied(table)
        || (truncate.restart()
            && !context.snapshot().namespace().sequencesOwnedBy(table.oid()).isEmpty());
  }

  private Table truncated(TableName name) {
    Table table = target(context, name);
    context.rights().require(Privilege.TRUNCATE, table);
    return table;
  }

  /** Joins the transaction's load, for a command that changes the rows of this table. */
  static Load loadFor(StatementContext context, String command, TableName name) {
    return context
        .transaction()
        .loadForRows(
            command,
            () ->
                context
                    .names()
                    .find(name)
                    .filter(context.snapshot().namespace()::isTemporary)
                    .isPresent());
  }

  /** The table whose rows the statement changes. */
  static Table target(StatementContext context, TableName name) {
    Table table = context.writable(name);
    if (!context.rights().canSeeInErrors(table, context.snapshot().namespace())) {
      context.transaction().rights().concealKeys();
    }
    return context.noteRowsOf(table);
  }

  public StatementResult copy(Statement.CopyFrom copy) {
    Load load = loadFor(context, "COPY FROM", copy.table());
    tableLocks().share(copy.table());
    Table table = target(context, copy.table());
    if (copy.columns().stream().anyMatch(table::generates)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE, "generated columns cannot be used in COPY");
    }
    List<String> columns = copy.columns().isEmpty() ? table.copiedColumns() : copy.columns();
    CopyReader reader = new CopyReader(table.name(), table.columns(), columns, copy.options());
    context.rights().require(Privilege.INSERT, table, columns);
    RowRules rules = new RowRules(table, context, reader.omitted());
    List<Integer> unchecked =
        table.rules(TableRule.Generated.class).isEmpty() ? reader.omitted() : positions(table);
    RowSink sink =
        new RowSink(
            load,
            table,
            ColumnNumbering.ofOmitted(
                context,
                load,
                table,
                reader.omitted().stream().filter(column -> !rules.fills(column)).toList()),
            rules.checker(),
            NewRowPolicies.of(context, table, Policy.Command.INSERT),
            context.invalidShapes());
    WrittenItems written = new WrittenItems(table.id());
    return copyIn(
            reader,
            context,
            checkpoint,
            rows -> load.recording(written, () -> sink.append(rules.complete(rows), unchecked)))
        .andThen(() -> new StatementLocks(context, load, checkpoint).finishInsert(written, false));
  }

  static StatementResult.CopyIn copyIn(
      CopyReader reader, StatementContext context, Runnable checkpoint, Consumer<Batch> append) {
    return new StatementResult.CopyIn(
        reader.columnCount(),
        reader.isBinary(),
        data -> {
          try (CountedInput input = new CountedInput(data, context.memory(), checkpoint)) {
            return SpareCores.during(
                parsers -> {
                  BatchSource batches = reader.read(input, parsers);
                  return drain(() -> input.nextOf(batches), checkpoint, append);
                });
          }
        });
  }

  /** Lets a materialised view be read from now on. */
  public static Table fill(Load load, Table view) {
    Table filled =
        view.withRules(
            view.rules().stream()
                .map(rule -> rule instanceof TableRule.View query ? query.filled() : rule)
                .toList());
    if (view.awaitsRows()) {
      load.ddl().redefine(filled);
    }
    return filled;
  }

  /** Adds a query's rows, and returns how many there were. */
  public long appendAll(Load load, Table table, PlannedQuery query) {
    return execution(load, insertion(table, query)).run();
  }

  /** Fills a table that will take another's place, from projections of that one's sorted rows. */
  public void copyAll(Load load, Table table, PlannedQuery query) {
    execution(load, RowChanges.copy(table, query.plan())).run();
  }

  private static RowChanges insertion(Table table, PlannedQuery query) {
    return RowChanges.of(table, RowChanges.Kind.INSERT, query.plan());
  }

  private WriteExecution execution(Load load, RowChanges changes) {
    return new WriteExecution(context, load, changes, checkpoint);
  }

  private static List<Integer> positions(Table table) {
    return IntStream.range(0, table.columns().size()).boxed().toList();
  }

  /** Starts a logical plan on this snapshot, or else on all that the transaction sees now. */
  static BatchSource run(StatementContext context, Plan plan, Optional<Snapshot> snapshot) {
    QueryRequest request = context.queries().request(plan, snapshot);
    return context.queries().run(request, QueryDriver.plan(request));
  }

  static long drain(BatchSource source, Runnable checkpoint, Consumer<Batch> sink) {
    long count = 0;
    try (source) {
      for (Batch rows = source.next(); rows != null; rows = source.next()) {
        checkpoint.run();
        sink.accept(rows);
        count += rows.size();
      }
    }
    return count;
  }
}
