package org.geoquilt.session.dml;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.format.copy.CopyLines;
import org.geoquilt.data.format.copy.CopyReader;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.LazySource;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.sql.statement.Statement;

/**
 * Runs INSERT, UPDATE, DELETE, TRUNCATE and COPY FROM. Each joins its transaction's load before it
 * looks at anything, so that what it reads and what it writes belong to one snapshot.
 */
public final class DmlStatements {
  private final StatementContext context;
  private final Runnable checkpoint;

  public DmlStatements(StatementContext context, Runnable checkpoint) {
    this.context = context;
    this.checkpoint = checkpoint;
  }

  public StatementResult truncate(Statement.Truncate truncate) {
    context.transaction().truncate(truncate.tables(), name -> context.writable(name).id());
    if (truncate.restart()
        && truncate.tables().stream().anyMatch(name -> context.table(name).serial().isPresent())) {
      throw SqlException.unsupported(
          "RESTART IDENTITY", "A counter never goes back. Drop the table and create it again.");
    }
    return new StatementResult.Done("TRUNCATE TABLE");
  }

  public StatementResult insert(Statement.Insert insert) {
    Load load = context.loadOfRows("INSERT", insert.table(), insert);
    Table table = context.writable(insert.table());
    PlannedQuery query = context.plan(insert);
    if (insert.returning().isEmpty()) {
      return new StatementResult.Done("INSERT 0 " + appendAll(load, table, query));
    }
    Returning returning = new Returning(insert, table);
    BatchSource rows =
        new LazySource(
            () -> {
              context.transaction().label().promiseStoredRows();
              execution(load, insertion(table, query)).throughGateway(returning::keep);
              return context.memory().holding(returning.rows());
            },
            () -> {});
    return new StatementResult.Rows(returning.columns(), rows, false, count -> "INSERT 0 " + count);
  }

  public StatementResult delete(Statement.Delete delete) {
    Load load = context.loadOfRows("DELETE", delete.table(), delete);
    Table table = context.writable(delete.table());
    context.transaction().noteDeletionFrom(table);
    RowChanges changes =
        new RowChanges(table, RowChanges.Kind.DELETE, context.plan(delete).plan(), false);
    return new StatementResult.Done("DELETE " + execution(load, changes).run());
  }

  /** Each row is deleted, and added again with its new values. */
  public StatementResult update(Statement.Update update) {
    Load load = context.loadOfRows("UPDATE", update.table(), update);
    Table table = context.writable(update.table());
    RowChanges changes =
        new RowChanges(table, RowChanges.Kind.UPDATE, context.plan(update).plan(), false);
    return new StatementResult.Done("UPDATE " + execution(load, changes).run());
  }

  public StatementResult copy(Statement.CopyFrom copy) {
    if (copy.table().equals("spatial_ref_sys")
        && context.snapshot().table(copy.table()).isEmpty()) {
      return copyNoSystems(copy);
    }
    Load load = context.transaction().loadOfRows("COPY FROM", copy.table());
    // The restore of an earlier release fills materialised views in this way.
    Table table =
        context.table(copy.table()).awaitsRows()
            ? fill(load, context.table(copy.table()))
            : context.writable(copy.table());
    if (copy.columns().stream().anyMatch(table::generates)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE, "generated columns cannot be used in COPY");
    }
    List<String> columns = copy.columns().isEmpty() ? table.copiedColumns() : copy.columns();
    CopyReader reader = new CopyReader(copy.table(), table.columns(), columns, copy.options());
    RowRules rules = new RowRules(table, context, reader.omitted());
    List<Integer> unchecked =
        table.rules(TableRule.Generated.class).isEmpty() ? reader.omitted() : positions(table);
    RowSink sink = new RowSink(load, table, rules.checker());
    return copyIn(
        reader,
        written(copy),
        context,
        checkpoint,
        rows -> sink.append(rules.complete(rows), unchecked));
  }

  /** Every dump of a whole PostGIS database has this COPY, mostly without a line. */
  private StatementResult copyNoSystems(Statement.CopyFrom copy) {
    return new StatementResult.CopyIn(
        copy.columns().size(),
        data -> {
          try (CountedInput input = new CountedInput(data, context.memory(), checkpoint)) {
            if (new CopyLines(input, copy.options()).skip()) {
              throw Snapshot.notStored(copy.table());
            }
            return 0;
          }
        });
  }

  static StatementResult copyIn(
      CopyReader reader, StatementContext context, Runnable checkpoint, Consumer<Batch> append) {
    return copyIn(reader, reader.settings(), context, checkpoint, append);
  }

  private static StatementResult copyIn(
      CopyReader reader,
      List<String> written,
      StatementContext context,
      Runnable checkpoint,
      Consumer<Batch> append) {
    return new StatementResult.CopyIn(
        reader.columnCount(),
        data -> {
          try (CountedInput input = new CountedInput(data, context.memory(), checkpoint)) {
            CopyLines lines = reader.lines(input);
            try {
              BatchSource batches = reader.read(lines);
              drain(() -> input.endOf(batches.next()), checkpoint, append);
            } catch (SqlException failure) {
              if (context.transaction().label().recordsLinesOf(failure)) {
                skipAfter(failure, input, lines);
                context.transaction().label().noteBadLines(failure, written, lines.sumOfHashes());
              }
              context.transaction().excuse(failure, null);
              input.skip(lines);
            }
            return sign(context, reader.settings(), written, lines);
          }
        });
  }

  /** The client is told of the first failure. */
  private static void skipAfter(SqlException failure, CountedInput input, CopyLines lines) {
    try {
      input.skip(lines);
    } catch (SqlException later) {
      throw failure;
    }
  }

  /** Takes the lines of a retry that cannot be run, only to compare them. */
  public StatementResult skip(Statement.CopyFrom copy) {
    return new StatementResult.CopyIn(
        copy.columns().size(),
        data -> {
          try (CountedInput input = new CountedInput(data, context.memory(), checkpoint)) {
            CopyLines lines = new CopyLines(input, copy.options());
            input.skip(lines);
            return sign(context, written(copy), written(copy), lines);
          }
        });
  }

  /** Its settings, with only the columns that it names itself. */
  private static List<String> written(Statement.CopyFrom copy) {
    return CopyLines.settings(copy.table(), copy.columns(), copy.options());
  }

  /** Returns the number of lines. */
  private static long sign(
      StatementContext context, List<String> meant, List<String> written, CopyLines lines) {
    long sum = lines.sumOfHashes();
    context.transaction().label().noteLines(written, sum);
    context
        .transaction()
        .label()
        .sign(
            signed ->
                signed.plusLines(meant, sum).scripted(script -> script.plusLines(written, sum)));
    return lines.count();
  }

  /** Lets a materialised view be read from now on. */
  public static Table fill(Load load, Table view) {
    Table filled =
        view.withRules(
            view.rules().stream()
                .map(rule -> rule instanceof TableRule.View query ? query.filled() : rule)
                .toList());
    load.redefine(filled);
    return filled;
  }

  /** Adds a query's rows, and returns how many there were. */
  public long appendAll(Load load, Table table, PlannedQuery query) {
    return execution(load, insertion(table, query)).run();
  }

  /** Fills a table that will take another's place, from projections of that one's sorted rows. */
  public void copyAll(Load load, Table table, PlannedQuery query) {
    execution(load, RowChanges.copy(table, query.plan(), isNumbered(query))).run();
  }

  private static RowChanges insertion(Table table, PlannedQuery query) {
    return new RowChanges(table, RowChanges.Kind.INSERT, query.plan(), isNumbered(query));
  }

  private static boolean isNumbered(PlannedQuery query) {
    return query.columns().stream().anyMatch(Column::serial);
  }

  private WriteExecution execution(Load load, RowChanges changes) {
    return new WriteExecution(context, load, changes, checkpoint);
  }

  private static List<Integer> positions(Table table) {
    return IntStream.range(0, table.columns().size()).boxed().toList();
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
