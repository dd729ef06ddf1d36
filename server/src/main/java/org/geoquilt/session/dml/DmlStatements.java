package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.format.copy.CopyReader;
import org.geoquilt.data.format.copy.StoredValueCheck;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Sequences;
import org.geoquilt.session.statement.LazySource;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.parser.TableBuilder;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.sql.statement.Statement;

/**
 * Runs INSERT, UPDATE, DELETE, TRUNCATE and COPY FROM. Each joins its transaction's load before it
 * looks at anything, so that what it reads and what it writes belong to one snapshot.
 */
public final class DmlStatements {
  private final StatementContext context;
  private final Sequences sequences;
  private final Runnable checkpoint;

  public DmlStatements(StatementContext context, Sequences sequences, Runnable checkpoint) {
    this.context = context;
    this.sequences = sequences;
    this.checkpoint = checkpoint;
  }

  public StatementResult truncate(Statement.Truncate truncate) {

    context
        .transaction()
        .truncate(
            truncate.tables(),
            name -> context.writable(name).id(),
            name ->
                delete(
                    context.transaction().load("TRUNCATE TABLE"), StatementParser.deleteAll(name)));
    if (truncate.restart()
        && truncate.tables().stream().anyMatch(name -> context.table(name).serial().isPresent())) {
      throw SqlException.unsupported(
          "RESTART IDENTITY", "A counter never goes back. Drop the table and create it again.");
    }
    return new StatementResult.Done("TRUNCATE TABLE");
  }

  /** Returns a notice if the counter is further on, where it stays. */
  public Optional<Notice> setVal(Statement.SetVal set) {
    context.transaction().load("setval()");
    Table table =
        context.snapshot().tables().stream()
            .filter(
                each ->
                    each.serial()
                        .filter(
                            column ->
                                set.sequence()
                                    .equals(TableBuilder.sequenceName(each.name(), column.name())))
                        .isPresent())
            .findAny()
            .orElseThrow(
                () -> SqlException.unsupported("a sequence that is not a serial column's own"));
    long next = sequences.take(table.id(), 0, set.used());
    return next - 1 == set.used()
        ? Optional.empty()
        : Optional.of(Notice.of("a counter never goes back, so the next number is " + next));
  }

  public StatementResult insert(Statement.Insert insert) {
    Load load = context.loadOfRows("INSERT", insert.table(), insert);
    Table table = context.writable(insert.table());
    PlannedQuery query = context.plan(insert);
    if (insert.returning().isEmpty()) {
      return new StatementResult.Done("INSERT 0 " + appendAll(load, table, query, _ -> {}));
    }
    Returning returning = new Returning(insert, table);
    BatchSource rows =
        new LazySource(
            () -> {
              context.transaction().promiseStoredRows();
              appendAll(load, table, query, returning::keep);
              return returning.rows();
            },
            () -> {});
    return new StatementResult.Rows(returning.columns(), rows, false, count -> "INSERT 0 " + count);
  }

  public StatementResult delete(Statement.Delete delete) {
    return delete(context.loadOfRows("DELETE", delete.table(), delete), delete);
  }

  private StatementResult delete(Load load, Statement.Delete delete) {
    Table table = context.writable(delete.table());
    BatchSource deleted = context.start(context.plan(delete).plan());
    return new StatementResult.Done(
        "DELETE " + drain(deleted, rows -> load.delete(table.id(), rows)));
  }

  /** Each row is deleted, and added again with its new values. */
  public StatementResult update(Statement.Update update) {
    Load load = context.loadOfRows("UPDATE", update.table(), update);
    Table table = context.writable(update.table());
    List<Integer> all = positions(table);

    RowRules rules = new RowRules(table, context);
    Consumer<Batch> replace =
        rows -> {
          Batch changed = rows.select(all);
          requireOwnNumbers(table, changed);
          load.delete(
              table.id(),
              rows.select(IntStream.range(all.size(), rows.columns().size()).boxed().toList()));
          append(load, table, rules, changed, all);
        };
    return new StatementResult.Done(
        "UPDATE " + drain(context.start(context.plan(update).plan()), replace));
  }

  public StatementResult copy(Statement.CopyFrom copy) {
    Load load = context.transaction().loadOfRows("COPY FROM", copy.table());
    // A restore fills materialised views in this way.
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
    RowRules rules = new RowRules(table, context);
    List<Integer> unchecked =
        table.rules(TableRule.Generated.class).isEmpty() ? reader.omitted() : positions(table);
    Consumer<Batch> append =
        rows -> append(load, table, rules, rules.complete(rows, reader.omitted()), unchecked);
    return new StatementResult.CopyIn(
        reader.columnCount(),
        data -> {
          long rows = drain(reader.read(data), append);
          context
              .transaction()
              .sign(signed -> signed.plusLines(reader.settings(), reader.sumOfHashes()));
          return rows;
        });
  }

  /** Lets a materialised view be read from now on. */
  public static Table fill(Load load, Table view) {
    Table filled = view.withRules(List.of(view.view().orElseThrow().filled()));
    load.redefine(filled);
    return filled;
  }

  /** Adds a query's rows, shows them as they are stored, and returns how many there were. */
  public long appendAll(Load load, Table table, PlannedQuery query, Consumer<Batch> stored) {
    RowRules rules = new RowRules(table, context);
    boolean numbers = query.columns().stream().anyMatch(Column::serial);
    return drain(
        context.start(query.plan()),
        rows -> {
          if (!numbers) {
            requireOwnNumbers(table, rows);
          }
          stored.accept(append(load, table, rules, rows, positions(table)));
        });
  }

  /** From here on a NULL in the serial column asks for a number, so none may have been given. */
  private static void requireOwnNumbers(Table table, Batch rows) {
    table.serial().ifPresent(column -> check(table, rows, table.columns().indexOf(column)));
  }

  private static List<Integer> positions(Table table) {
    return IntStream.range(0, table.columns().size()).boxed().toList();
  }

  /** Returns the rows as they are stored. */
  private Batch append(
      Load load, Table table, RowRules rules, Batch given, List<Integer> uncheckedColumns) {
    if (DuplicateKeys.arePossible(table, given)) {
      load.noteChosenKeys(table.id());
    }
    Batch rows = rules.finish(SerialNumbers.fill(table, given, sequences));
    uncheckedColumns.forEach(column -> check(table, rows, column));
    load.append(table.id(), rows);
    return rows;
  }

  private static void check(Table table, Batch rows, int position) {
    Column column = table.columns().get(position);
    if (column.notNull() || column.type().isSpatial()) {
      for (int row = 0; row < rows.size(); row++) {
        StoredValueCheck.check(column, rows.column(position).get(row));
      }
    }
  }

  private long drain(BatchSource source, Consumer<Batch> sink) {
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
