package org.geoquilt.session.dml;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Sequences;

/**
 * Numbers the rows that have no value in a SERIAL column. A value that the client gives moves the
 * counter past it when its load commits, so no later number repeats it and {@code setval} is never
 * needed. The load's own numbers come after it at once.
 */
final class SerialNumbers {
  private SerialNumbers() {}

  static Batch fill(Load load, Table table, Batch rows, Sequences sequences) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (int index = 0; index < columns.size(); index++) {
      Column column = table.columns().get(index);
      if (column.serial() && rows.size() > 0) {
        columns.set(
            index,
            fill(load, table.id(), column, (LongVector) columns.get(index).flat(), sequences));
      }
    }
    return new Batch(rows.size(), columns);
  }

  private static Vector fill(
      Load load, long table, Column column, LongVector given, Sequences sequences) {
    long[] values = given.values().clone();
    int missing = 0;
    long greatest = 0;
    for (int row = 0; row < values.length; row++) {
      missing += given.isNull(row) ? 1 : 0;
      greatest = given.isNull(row) ? greatest : Math.max(greatest, values[row]);
    }
    long next = take(load, table, column, missing, greatest, sequences);
    for (int row = 0; row < values.length; row++) {
      values[row] = given.isNull(row) ? next++ : values[row];
    }
    return new LongVector(values);
  }

  /**
   * The first of so many numbers, which exceed all that the load was given; 0 if none is wanted.
   */
  static long take(
      Load load, long table, Column column, long count, long greatestGiven, Sequences sequences) {
    long used = load.noteGivenSerial(table, greatestGiven);
    if (count == 0) {
      return 0;
    }
    // Asked first of the given values, which must not use up the counter if they are never stored.
    requireRoom(column, used, count);
    long first = sequences.take(table, count, used);
    requireRoom(column, first - 1, count);
    return first;
  }

  private static void requireRoom(Column column, long used, long count) {
    if (used > limit(column.type()) - count) {
      throw new SqlException(
          SqlState.NUMERIC_OUT_OF_RANGE, "serial column \"" + column.name() + "\" is exhausted");
    }
  }

  private static long limit(Type type) {
    return switch (type) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }
}
