package org.geoquilt.cluster.lock;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Fast-path locking, as in PostgreSQL: a gateway grants a shared table lock by itself, unless it
 * has been told that somebody wants the table alone. So a feed does not depend on the keeper.
 * Thread-safe.
 */
final class FastPathLocks {
  /** The tables that some transaction wants alone, with the ticks since that was last said. */
  private final Map<Long, Integer> contended = new HashMap<>();

  /** The locks that were granted here, and that the keeper may not know. */
  private final SetMultimap<TransactionLocks, Long> granted = HashMultimap.create();

  synchronized boolean isContended(long table) {
    return contended.containsKey(table);
  }

  /** Returns whether the lock is granted, in which case the step has recorded it. */
  synchronized boolean tryShare(TransactionLocks transaction, long table, Runnable onGrant) {
    if (isContended(table)) {
      return false;
    }
    onGrant.run();
    granted.put(transaction, table);
    return true;
  }

  /** Stops granting these tables, and hands over the holders, none of which ends meanwhile. */
  synchronized void contend(List<Long> tables, Consumer<TransactionLocks> holders) {
    tables.forEach(table -> contended.put(table, 0));
    Multimaps.filterValues(granted, Set.copyOf(tables)::contains).keySet().forEach(holders);
  }

  synchronized void end(TransactionLocks transaction) {
    granted.removeAll(transaction);
  }

  /** Counts one tick. A table is granted again once nobody has wanted it for a whole lease. */
  synchronized void expire() {
    contended.replaceAll((_, ticks) -> ticks + 1);
    contended.values().removeIf(ticks -> ticks > LockTable.LEASE_TICKS);
  }
}
