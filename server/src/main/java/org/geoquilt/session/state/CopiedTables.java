package org.geoquilt.session.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;

/**
 * A read set of whole tables, which keeps a transaction that replaces a table from losing others'
 * rows. There is one rule: once the transaction has copied, altered or truncated a table, it may
 * empty that table only if nobody else has written to it since. No later copy makes up for such a
 * write, because nothing tells whether a copy has every row, or will keep them.
 */
final class CopiedTables {
  /** The tables whose rows it has stored in another, as they were when it first did. */
  private final Map<Long, Table> sources = new HashMap<>();

  /**
   * The tables that it has altered or truncated, as others had left them when it first did.
   * PostgreSQL would make all later writers wait, so their rows are not this transaction's to
   * change.
   */
  private final Map<Long, Table> exclusive = new HashMap<>();

  /** The tables that it has altered, even if to what they were before. */
  private final Set<Long> altered = new HashSet<>();

  /**
   * The altered tables as it first read them afterwards. A client may take what it read for all
   * that they have until the commit.
   */
  private final Map<Long, Table> readWhileAltered = new HashMap<>();

  /** The tables that it has deleted from, with the rows that they must still have at the commit. */
  private final Map<Long, Table> deletedFrom = new HashMap<>();

  /** An outdated copy already lacks another's write, so it is noted as a state that never comes. */
  void noteCopy(Table source, boolean isOutdated) {
    noteRead(source);
    sources.putIfAbsent(source.id(), isOutdated ? source.counting(-1, 0) : source);
  }

  boolean hasCopyOf(Table table) {
    return sources.values().stream().anyMatch(source -> source.oid() == table.oid());
  }

  void noteAltered(Table committed) {
    altered.add(committed.id());
    exclusive.putIfAbsent(committed.id(), committed);
  }

  void noteTruncated(Table committed) {
    exclusive.putIfAbsent(committed.id(), committed);
  }

  void noteRead(Table table) {
    if (altered.contains(table.id())) {
      readWhileAltered.putIfAbsent(table.id(), table);
    }
  }

  /**
   * Fails with 40001 if others have written to the table since the transaction altered or truncated
   * it. A statement that may update or remove any of its rows asks this first.
   */
  void checkCanChange(long table, Load load) {
    if (exclusive.containsKey(table)) {
      load.ddl().requireUnchangedSince(exclusive.get(table));
    }
  }

  /** Leaves that check to the commit, before which the deletion may be rolled back. */
  void noteDeletion(Table committed) {
    deletedFrom.putIfAbsent(committed.id(), exclusive.get(committed.id()));
  }

  /** Whether others have written to the table since the transaction altered or truncated it. */
  boolean hasLaterRows(Table committed) {
    Table earlier = exclusive.get(committed.id());
    return earlier != null && !committed.hasRowsOf(earlier);
  }

  /**
   * Fails with 40001 if a table that is to be dropped or emptied has rows that its copy lacks. The
   * table is given as the transaction and as its snapshot have it. It may have another id than its
   * original, if that was altered, or if others have put it in its place.
   */
  void requireComplete(Optional<Table> own, Optional<Table> committed, Load load) {
    for (Table source : sources.values()) {
      if (own.filter(table -> table.oid() == source.oid()).isPresent()
          || committed
              .filter(
                  table -> table.schema() == source.schema() && table.name().equals(source.name()))
              .isPresent()) {
        load.ddl().requireUnchangedSince(source);
      }
    }
  }

  /** Adds the commit's checks. To rename an original is also to make room for its copy. */
  void guard(Load load) {
    readWhileAltered.values().forEach(load.ddl()::guard);
    deletedFrom.values().forEach(load.ddl()::guard);
    sources.values().forEach(load.ddl()::guardIfRenamed);
  }

  /**
   * Returns what forgets all that is noted from now on, but for reads of tables that are still
   * altered then: the client keeps the rows that it has read.
   */
  Runnable savepoint() {
    List<Runnable> steps =
        Stream.of(sources.keySet(), exclusive.keySet(), altered, deletedFrom.keySet())
            .<Runnable>map(
                tables -> {
                  Set<Long> kept = Set.copyOf(tables);
                  return () -> tables.retainAll(kept);
                })
            .toList();
    return () -> {
      steps.forEach(Runnable::run);
      readWhileAltered.keySet().retainAll(altered);
    };
  }
}
