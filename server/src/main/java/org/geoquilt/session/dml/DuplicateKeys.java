package org.geoquilt.session.dml;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;

/** Tells from a statement's columns whether its keys need a check. */
final class DuplicateKeys {
  private DuplicateKeys() {}

  /** Whether these rows have a key that is more than a number yet to be given. */
  static boolean arePossible(Table table, Batch rows) {
    return arePossible(table, column -> isAllNull(rows.column(column), rows.size()));
  }

  /** The same, given a test of whether the serial column at a position is yet to be numbered. */
  static boolean arePossible(Table table, IntPredicate isNumbered) {
    return table.rules(TableRule.Key.class).stream()
        .anyMatch(
            key ->
                Column.positions(table.columns(), key.columns()).stream()
                    .noneMatch(i -> table.columns().get(i).serial() && isNumbered.test(i)));
  }

  private static boolean isAllNull(Vector values, int size) {
    return IntStream.range(0, size).allMatch(values::isNull);
  }

  /** Whether an UPDATE of these columns may change any key. */
  static boolean arePossibleByUpdate(Table table, List<String> assigned) {
    return table.rules(TableRule.Key.class).stream()
        .flatMap(key -> key.columns().stream())
        .anyMatch(column -> assigned.contains(column) || table.generates(column));
  }
}
