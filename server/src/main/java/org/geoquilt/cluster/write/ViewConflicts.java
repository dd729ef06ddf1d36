package org.geoquilt.cluster.write;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Validation against write skew: a view names what it reads, so it keeps its meaning only if
 * whoever changes those tables knows of it. No version may therefore pair a view with a definition
 * that nobody has seen beside it.
 */
final class ViewConflicts {
  private ViewConflicts() {}

  /**
   * Fails with 40001 if {@code next} has such a pair.
   *
   * @param own what the committing load has seen
   * @param head what all before it have left
   */
  static void requireNone(Snapshot next, Snapshot own, Snapshot head) {
    for (Table view : next.tables()) {
      for (String name : view.view().map(TableRule.View::uses).orElse(List.of())) {
        Optional<Table> used = next.table(name);
        if (used.isEmpty() || !(pairs(own, view, used.get()) || pairs(head, view, used.get()))) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access: \"%s\" was changed while its view \"%s\" was being made"
                  .formatted(name, view.name()),
              "Nothing was changed. Run the transaction again.",
              null);
        }
      }
    }
  }

  private static boolean pairs(Snapshot snapshot, Table view, Table used) {
    return snapshot.table(view.id()).isPresent()
        && snapshot.table(used.id()).filter(used::isDefinedAs).isPresent();
  }
}
