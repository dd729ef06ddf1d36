package org.geoquilt.session.dml;

import java.util.List;
import java.util.function.IntPredicate;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;

/** Tells from a statement's columns whether its keys need a check. */
final class DuplicateKeys {
  private DuplicateKeys() {}

  /** Whether a key has no column at a position for which the test says that its numbers are new. */
  static boolean arePossible(Table table, IntPredicate isFresh) {
    return table.rules(TableRule.Key.class).stream()
        .anyMatch(
            key ->
                Column.positions(table.columns(), key.columns()).stream().noneMatch(isFresh::test));
  }

  /** Whether an UPDATE of these columns may change any key. */
  static boolean arePossibleByUpdate(Table table, List<String> assigned) {
    return table.rules(TableRule.Key.class).stream()
        .flatMap(key -> key.columns().stream())
        .anyMatch(column -> assigned.contains(column) || table.generates(column));
  }
}
