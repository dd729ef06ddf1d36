package org.geoquilt.cluster.write;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;

/**
 * Optimistic validation of unique keys: decides in which tables a load must look for duplicate keys
 * before it may follow a version.
 *
 * <p>Values that the client chose may collide with any row, so a search is good only while the
 * table keeps its rows. A serial column's own numbers collide only with values that another client
 * chose and committed after this load's snapshot: earlier ones had already moved the counter.
 */
final class UniqueKeyCheck {
  private final Set<Long> chosen = new HashSet<>();

  /** Each table as others had left it when it was last searched. */
  private final Map<Long, Table> searched = new HashMap<>();

  void noteChosenValues(long table) {
    chosen.add(table);
  }

  /** Returns what forgets the tables that are noted from now on. */
  Runnable savepoint() {
    Set<Long> kept = Set.copyOf(chosen);
    return () -> chosen.retainAll(kept);
  }

  /** Whether any version could call for a search. */
  static boolean concerns(TableEdit edit) {
    return !edit.removes() && !edit.defined().rules(TableRule.Key.class).isEmpty();
  }

  boolean needsSearch(TableEdit edit, Snapshot head) {
    Table now = current(edit, head);
    Table before = searched.get(now.id());
    if (chosen.contains(now.id())) {
      return concerns(edit) && (before == null || !now.hasRowsOf(before));
    }
    return concerns(edit)
        && edit.added().stream().anyMatch(part -> !part.tombstones())
        && (before == null ? edit.table() : before).keyWrites() != now.keyWrites();
  }

  void noteSearch(TableEdit edit, Snapshot head) {
    searched.put(edit.table().id(), current(edit, head));
  }

  /** The load's version, marked so that other loads see where it chose values. */
  Snapshot mark(Snapshot next) {
    for (Table table : next.tables()) {
      next = chosen.contains(table.id()) ? next.withTable(table.counting(0, 1)) : next;
    }
    return next;
  }

  private static Table current(TableEdit edit, Snapshot head) {
    return head.table(edit.table().id()).orElse(edit.table());
  }
}
