package org.geoquilt.session.dml;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.write.GivenSerials;

/**
 * Numbers the rows that have no value in a SERIAL column. A value that the client gives moves the
 * counter past it when its load commits, so no later number repeats it and {@code setval} is never
 * needed. The load's own numbers come after it at once if it is near, and otherwise stay below it.
 */
public final class SerialNumbers {
  /** How far ahead of the counter a given value is near; for a small type, a hundredth of it. */
  private static final long NEAR = 100_000;

  private SerialNumbers() {}

  static Batch fill(Load load, Table table, Batch rows) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (int index = 0; index < columns.size(); index++) {
      Column column = table.columns().get(index);
      if (column.serial() && rows.size() > 0) {
        columns.set(index, fill(load, table, column, (LongVector) columns.get(index).flat()));
      }
    }
    return new Batch(rows.size(), columns);
  }

  private static Vector fill(Load load, Table table, Column column, LongVector given) {
    long[] values = given.values().clone();
    int missing = 0;
    for (int row = 0; row < values.length; row++) {
      missing += given.isNull(row) ? 1 : 0;
      values[row] = given.isNull(row) ? 0 : values[row];
    }
    long next = take(load, table, column, missing, GivenSerials.of(values));
    for (int row = 0; row < values.length; row++) {
      values[row] = given.isNull(row) ? next++ : values[row];
    }
    return new LongVector(values);
  }

  /** One number, for a table that has a serial column. */
  public static long next(Load load, Table table) {
    return take(load, table, table.serial().orElseThrow(), 1, GivenSerials.NONE);
  }

  /** The first of so many numbers, none of which the load was given; 0 if none is wanted. */
  static long take(Load load, Table table, Column column, long count, GivenSerials given) {
    GivenSerials all = load.noteGivenSerials(table.id(), given);
    if (count == 0) {
      return 0;
    }
    long gap = count + Math.min(NEAR, table.greatestSerial() / 100);
    return load.takeSerials(
        table.id(), count, last -> requireRoom(table, column, all.beforeGap(last, gap), count));
  }

  private static long requireRoom(Table table, Column column, long used, long count) {
    if (used > table.greatestSerial() - count) {
      throw new SqlException(
          SqlState.NUMERIC_OUT_OF_RANGE, "serial column \"" + column.name() + "\" is exhausted");
    }
    return used;
  }
}
