package org.geoquilt.session.dml;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.format.copy.CopyReader;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.write.ConstraintChecker;
import org.geoquilt.operator.write.GivenValues;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.sql.statement.Statement;

/**
 * Puts a backup's rows back as they were stored. They passed their table's checks when they were
 * written, and need not pass them now: a check may read the clock, or mean something else in this
 * release. Only what queries rely on is checked again: NOT NULL, keys, and that shapes are valid.
 *
 * @param warnings told of whatever the restored table will not do as the original did
 */
public record RestoredRows(
    StatementContext context, Runnable checkpoint, Consumer<String> warnings) {
  /** Far more than a table has, and too few to use up the catalog's ids. */
  private static final long MAX_POSITIONS = 1L << 56;

  public StatementResult copy(Statement.RestoreRows copy) {
    Load load = context.transaction().load("COPY FROM");
    Table table =
        context.table(copy.table()).awaitsRows()
            ? DmlStatements.fill(load, context.table(copy.table()))
            : context.writable(copy.table());
    context.noteRowsOf(table);
    try {
      RowRules.requireValid(table, context);
    } catch (SqlException e) {
      warn(
          "a rule of \"%s\" does not work, so drop it before you add rows".formatted(table.name()),
          e);
    }
    if (!table.rules(TableRule.Key.class).isEmpty()) {
      load.noteChosenKeys(table.id());
    }
    return copy.positions().isPresent()
        ? inOrder(copy, load, table)
        : asTheyCome(copy, load, table);
  }

  private StatementResult inOrder(Statement.RestoreRows copy, Load load, Table table) {
    long positions = copy.positions().orElseThrow();
    requirePosition(positions, MAX_POSITIONS);
    long first = load.reserveRowIds(positions);
    List<Column> columns =
        PlanBuilder.concat(List.of(new Column("", Type.BIGINT, List.of(), true)), table.columns());
    List<String> names = columns.stream().map(Column::name).toList();
    return DmlStatements.copyIn(
        new CopyReader(table.name(), columns, names, copy.options()),
        context,
        checkpoint,
        lines -> {
          long[] ids = ((LongVector) lines.column(0).flat()).values().clone();
          for (int row = 0; row < ids.length; row++) {
            requirePosition(ids[row], positions);
            ids[row] += first;
          }
          Batch rows = lines.select(PlanBuilder.positions(1, columns.size()));
          raiseMarks(load, table, rows);
          load.append(table.id(), rows, ids);
        });
  }

  /** The sequences must know the values in their columns, but stay where the backup has them. */
  private static void raiseMarks(Load load, Table table, Batch rows) {
    GivenValues.ofSerialColumns(table.columns(), Set.of(), rows)
        .forEach(
            (column, values) ->
                table
                    .sequenceOf(table.columns().get(column))
                    .ifPresent(oid -> load.givenValues().addRestored(oid, values)));
  }

  private static void requirePosition(long position, long end) {
    if (position < 0 || position >= end) {
      throw new SqlException(SqlState.BAD_COPY_FORMAT, "position " + position + " is out of range");
    }
  }

  /** For a backup of format 1, which has neither the rows' order nor their generated columns. */
  private StatementResult asTheyCome(Statement.RestoreRows copy, Load load, Table table) {
    List<UnaryOperator<Batch>> formulas =
        table.rules(TableRule.Generated.class).stream()
            .map(rule -> formula(load, table, rule))
            .toList();
    return DmlStatements.copyIn(
        new CopyReader(table.name(), table.columns(), table.copiedColumns(), copy.options()),
        context,
        checkpoint,
        lines -> {
          raiseMarks(load, table, lines);
          Batch rows = lines;
          for (UnaryOperator<Batch> formula : formulas) {
            rows = formula.apply(rows);
          }
          load.append(table.id(), rows);
        });
  }

  /**
   * Fills in one column. Where this release cannot compute it, it stays NULL, and may from now on.
   */
  private UnaryOperator<Batch> formula(Load load, Table table, TableRule.Generated rule) {
    int position = Column.positions(table.columns(), List.of(rule.column())).getFirst();
    AtomicBoolean failed = new AtomicBoolean();
    Consumer<SqlException> failure =
        cause -> {
          if (!cause.blamesStatement() || !failed.getAndSet(true)) {
            warn(
                "column \"%s\" of \"%s\" is NULL where it cannot be computed"
                    .formatted(rule.column(), table.name()),
                cause);
            allowNull(load, table.id(), position);
          }
        };
    try {
      ConstraintChecker checker = new RowRules(table.withRules(List.of(rule)), context).checker();
      return rows -> computed(checker, position, rows, failure);
    } catch (SqlException e) {
      failure.accept(e);
      return rows -> rows;
    }
  }

  /** Rows that fail together are tried one by one. */
  private static Batch computed(
      ConstraintChecker checker, int position, Batch rows, Consumer<SqlException> failure) {
    try {
      Batch finished = checker.finish(rows);
      checker.requireStorable(finished, position);
      return finished;
    } catch (SqlException e) {
      failure.accept(e);
      List<Type> types = checker.types();
      return rows.size() == 1
          ? rows
          : Batch.concat(
              types,
              IntStream.range(0, rows.size())
                  .mapToObj(row -> computed(checker, position, rows.take(new int[] {row}), failure))
                  .toList());
    }
  }

  private static void allowNull(Load load, long id, int position) {
    Table table = load.definitions().table(id).orElseThrow();
    List<Column> columns = new ArrayList<>(table.columns());
    Column old = columns.get(position);
    columns.set(
        position,
        new Column(
            old.name(), old.type(), old.modifiers(), false, false, old.tiling(), old.collated()));
    load.ddl().redefine(table.withColumns(columns, table.columnIds()));
  }

  private void warn(String consequence, SqlException cause) {
    if (!cause.blamesStatement()) {
      throw cause;
    }
    warnings.accept(consequence + ": " + cause.getMessage());
  }
}
