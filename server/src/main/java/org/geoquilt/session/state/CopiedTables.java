package org.geoquilt.session.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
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

  void note(Table source) {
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
      if (own.filter(table -> table.ancestry().first() == source.ancestry().first()).isPresent()
          || committed.filter(table -> table.name().equals(source.name())).isPresent()) {
        load.requireUnchangedSince(source);
        emptied.add(source.id());
      }
    }
  }

  /** For the commit. To rename the original is also to make room for its copy. */
  void guardRenamed(Load load) {
    sources.values().forEach(load::guardIfRenamed);
  }

  /**
   * Returns what forgets all that is noted from now on, but for the tables that are still altered
   * then: the client keeps the rows that it has read.
   */
  Runnable savepoint(LongPredicate isAltered) {
    Map<Long, Table> kept = Map.copyOf(sources);
    Set<Long> keptEmptied = Set.copyOf(emptied);
    return () -> {
      emptied.clear();
      emptied.addAll(keptEmptied);
      sources.keySet().removeIf(table -> !isAltered.test(table));
      sources.putAll(kept);
    };
  }
}
