package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.write.ConstraintChecker;
import org.geoquilt.plan.RowConstraints;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.parser.TableBuilder;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.storage.AddedColumn;

/** Adds columns to a table without copying its rows, if all of them get the same value. */
final class ColumnAddition {
  /** Every task carries the values, so a longer one is written into the rows instead. */
  private static final int MOST_HEX_DIGITS = 2048;

  private ColumnAddition() {}

  /**
   * Returns the altered table with the values of its new columns, or nothing if it must be copied.
   */
  static Optional<Table> inPlace(
      Table table, Table altered, TableBuilder builder, StatementContext context) {
    if (altered.columns().size() == table.columns().size()) {
      return Optional.of(altered);
    }
    // This also seals the rows that the transaction has written, which have the old columns.
    Table stored = context.transaction().contents().table(table.id()).orElseThrow();
    // A copy would part a table that has been emptied from its history.
    if (stored.rows() == 0 && stored.log().version() == 0) {
      return Optional.empty();
    }
    List<AddedColumn> added = new ArrayList<>(table.log().addedColumns());
    for (int position = table.columns().size(); position < altered.columns().size(); position++) {
      Column column = altered.columns().get(position);
      Optional<Vector> value =
          builder
              .valueOfAdded(position)
              .map(sql -> RowRules.constantDefault(sql, column, context))
              .orElseGet(() -> Optional.of(Vector.constant(column.type(), null, 1)));
      // A copy accepts a required column without a value, if there are no rows.
      if (value.isEmpty() || (stored.rows() == 0 && column.notNull() && value.get().isNull(0))) {
        return Optional.empty();
      }
      added.add(
          AddedColumn.of(position, column.type(), checked(value.get(), column, table))
              .addedTo(table.id()));
      if (added.getLast().value().orElse("").length() > MOST_HEX_DIGITS) {
        return Optional.empty();
      }
    }
    return Optional.of(altered.withAddedColumns(added));
  }

  /** Returns the value, or fails as a load of it would. */
  private static Object checked(Vector value, Column column, Table table) {
    ConstraintChecker checker =
        new ConstraintChecker(
            new RowConstraints(table.name(), List.of(column), Map.of(), List.of()));
    checker.requireStorable(new Batch(1, List.of(value)), 0);
    return value.get(0);
  }
}
