package org.geoquilt.session.dml;

import java.util.List;
import java.util.function.IntPredicate;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;

/** Tells from a statement's columns whether its keys need a check. */
final class DuplicateKeys {
  private DuplicateKeys() {}

  /**
   * Whether a key has no column at a position for which the test says that its numbers are new. A
   * further serial column must have new ones too: two writers could otherwise each give the number
   * that the other draws, and neither would look.
   */
  static boolean arePossible(Table table, IntPredicate isFresh) {
    return table.rules(TableRule.Key.class).stream()
        .map(key -> Column.positions(table.columns(), key.columns()))
        .anyMatch(
            key ->
                key.stream().noneMatch(isFresh::test)
                    || key.stream()
                        .anyMatch(at -> table.columns().get(at).serial() && !isFresh.test(at)));
  }

  /** Whether an UPDATE of these columns may change any key. */
  static boolean arePossibleByUpdate(Table table, List<String> assigned) {
    return table.rules(TableRule.Key.class).stream()
        .flatMap(key -> key.columns().stream())
        .anyMatch(column -> assigned.contains(column) || table.generates(column));
  }
}
