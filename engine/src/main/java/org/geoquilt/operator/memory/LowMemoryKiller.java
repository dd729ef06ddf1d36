package org.geoquilt.operator.memory;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Preemption of a node's memory: when a user who holds little cannot go on, the largest queries of
 * the user who holds most fail instead. Nobody waits for them to let go; what they hold is lent in
 * advance, from the heap beside the budget. Thread-safe.
 */
final class LowMemoryKiller {
  /** A user may preempt while holding no more than this part of the budget, and as much is lent. */
  private static final int SMALL_PER_BUDGET = 4;

  /** And only one who holds this many times as much, so that two equals do not take turns. */
  private static final int GREED = 2;

  /** Something that uses a query's budget, and can be told to stop. */
  private static final class Holder {
    final MemoryBudget query;
    final Consumer<SqlException> stop;
    boolean stopped;

    Holder(MemoryBudget query, Consumer<SqlException> stop) {
      this.query = query;
      this.stop = stop;
    }
  }

  private final Set<Holder> holders = ConcurrentHashMap.newKeySet();

  /** Returns what to run when the holder has ended. */
  Runnable register(MemoryBudget query, Consumer<SqlException> stop) {
    Holder holder = new Holder(query, stop);
    holders.add(holder);
    return () -> holders.remove(holder);
  }

  /**
   * Whether a user who would then hold so much may go beyond the node's budget, because queries
   * that hold the shortfall have been stopped. It stops none unless that is enough.
   */
  synchronized boolean makeRoom(long userBytes, long shortfall, long limit) {
    if (userBytes > limit / SMALL_PER_BUDGET || shortfall > limit / SMALL_PER_BUDGET) {
      return false;
    }
    List<Holder> all = List.copyOf(holders);
    Map<MemoryBudget, Long> alive = new HashMap<>();
    Map<MemoryBudget, Long> doomed = new HashMap<>();
    all.forEach(each -> (each.stopped ? doomed : alive).put(each.query, each.query.reserved()));
    alive.keySet().removeAll(doomed.keySet());
    while (doomed.values().stream().mapToLong(Long::longValue).sum() < shortfall) {
      Optional<MemoryBudget> victim = largestOfGreediest(alive, GREED * userBytes);
      if (victim.isEmpty()) {
        return false;
      }
      doomed.put(victim.get(), alive.remove(victim.get()));
    }
    for (Holder holder : all) {
      if (doomed.containsKey(holder.query) && !holder.stopped) {
        holder.stopped = true;
        holder.stop.accept(preempted());
      }
    }
    return true;
  }

  private static Optional<MemoryBudget> largestOfGreediest(
      Map<MemoryBudget, Long> queries, long least) {
    Map<UserShare, Long> users = new HashMap<>();
    queries.forEach((query, bytes) -> users.merge(query.user(), bytes, Long::sum));
    return queries.keySet().stream()
        .filter(query -> users.get(query.user()) > least)
        .max(
            Comparator.comparing((MemoryBudget query) -> users.get(query.user()))
                .thenComparing(queries::get));
  }

  private static SqlException preempted() {
    return new SqlException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: this user's queries and cursors held most of a node's, and another user needed some",
        "Run fewer large queries at once, and close the cursors that you do not need.",
        null);
  }
}
