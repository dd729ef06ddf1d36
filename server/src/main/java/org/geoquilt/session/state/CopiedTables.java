package org.geoquilt.session.state;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;

/**
 * A read set: the tables whose rows a transaction has stored in another, as they were when it first
 * did. A copy is made in order to replace its original, so it must lack none of that one's rows.
 */
final class CopiedTables {
  private final Map<Long, Table> sources = new HashMap<>();

  /** Those that it has emptied since. Their next copy has all that is in them. */
  private final Set<Long> emptied = new HashSet<>();

  /** Those that it has altered, even if to what they were before. */
  private final Set<Long> altered = new HashSet<>();

  /**
   * Those as it first read them afterwards. PostgreSQL would have locked them, so a client may take
   * what it read for all that they have until the commit.
   */
  private final Map<Long, Table> takenForLocked = new HashMap<>();

  private final Set<Long> truncated = new HashSet<>();

  /**
   * The tables that it has altered or truncated, as others had left them when it first did.
   * PostgreSQL would make all later writers wait, so their rows are not this transaction's to
   * change.
   */
  private final Map<Long, Table> exclusive = new HashMap<>();

  /** The tables that it has deleted from, with the rows that they must still have at the commit. */
  private final Map<Long, Table> deletedFrom = new HashMap<>();

  void noteAltered(Table committed) {
    altered.add(committed.id());
    exclusive.putIfAbsent(committed.id(), committed);
  }

  void noteRead(Table table) {
    if (altered.contains(table.id())) {
      takenForLocked.putIfAbsent(table.id(), table);
    }
  }

  void noteTruncated(Table committed) {
    truncated.add(committed.id());
    exclusive.putIfAbsent(committed.id(), committed);
  }

  /**
   * Fails with 40001 if others have written to the table since the transaction altered or truncated
   * it. A statement that may update any of its rows asks this first.
   */
  void checkCanUpdate(long table, Load load) {
    if (exclusive.containsKey(table)) {
      load.ddl().requireUnchangedSince(exclusive.get(table));
    }
  }

  /** Makes the same check for a removal of rows, which loses nothing if a copy has all of them. */
  void checkCanRemove(Table committed, Load load) {
    if (hasUncopiedWrites(committed)) {
      checkCanUpdate(committed.id(), load);
    }
  }

  /** Leaves that check to the commit, before which the deletion may be rolled back. */
  void checkCanRemoveAtCommit(Table committed) {
    if (hasUncopiedWrites(committed)) {
      deletedFrom.putIfAbsent(committed.id(), exclusive.get(committed.id()));
    }
  }

  private boolean hasUncopiedWrites(Table committed) {
    Table taken = exclusive.get(committed.id());
    Table copy = sources.get(committed.id());
    return taken != null
        && !committed.hasRowsOf(taken)
        && (copy == null || !committed.hasRowsOf(copy));
  }

  /** A truncation would have locked it too, so the deletion must take no row that a copy lacks. */
  void noteDeletion(Table table) {
    for (Table source : sources.values()) {
      if (truncated.contains(source.id()) && source.oid() == table.oid()) {
        deletedFrom.putIfAbsent(source.id(), source);
      }
    }
  }

  void note(Table source) {
    noteRead(source);
    if (emptied.remove(source.id()) || !sources.containsKey(source.id())) {
      sources.put(source.id(), source);
    }
  }

  boolean isEmpty() {
    return sources.isEmpty();
  }

  /**
   * For a table that is to be dropped or emptied, as the transaction and as its snapshot have it.
   * It may have another id than its original: that was altered, or others have put it in its place.
   */
  void requireComplete(Optional<Table> own, Optional<Table> committed, Load load) {
    for (Table source : sources.values()) {
      if (own.filter(table -> table.oid() == source.oid()).isPresent()
          || committed
              .filter(
                  table -> table.schema() == source.schema() && table.name().equals(source.name()))
              .isPresent()) {
        load.ddl().requireUnchangedSince(source);
        emptied.add(source.id());
      }
    }
  }

  /** For the commit. To rename the original is also to make room for its copy. */
  void guard(Load load) {
    takenForLocked.values().forEach(load.ddl()::guard);
    deletedFrom.values().forEach(load.ddl()::guard);
    sources.values().forEach(load.ddl()::guardIfRenamed);
  }

  /**
   * Returns what forgets all that is noted from now on, but for reads of tables that are still
   * altered then: the client keeps the rows that it has read.
   */
  Runnable savepoint() {
    Map<Long, Table> kept = Map.copyOf(sources);
    Set<Long> keptEmptied = Set.copyOf(emptied);
    Set<Long> keptAltered = Set.copyOf(altered);
    Set<Long> keptTruncated = Set.copyOf(truncated);
    Set<Long> keptDeletedFrom = Set.copyOf(deletedFrom.keySet());
    return () -> {
      truncated.retainAll(keptTruncated);
      altered.retainAll(keptAltered);
      exclusive.keySet().retainAll(Sets.union(altered, truncated));
      takenForLocked.keySet().retainAll(altered);
      deletedFrom.keySet().retainAll(keptDeletedFrom);
      emptied.clear();
      emptied.addAll(keptEmptied);
      sources.clear();
      sources.putAll(kept);
    };
  }
}
