package org.geoquilt.cluster.dispatch;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.geoquilt.error.SqlException;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.rpc.RpcException;

/**
 * Drops the shuffle files whose release never came: their gateway has died, its notice was lost, or
 * a late task made them after it. For as long as a node has files of a query, it asks that query's
 * gateway whether the query still runs. A file that goes too soon is made again. Thread-safe.
 */
public final class OrphanedShuffles {
  private static final Duration PAUSE = Duration.ofSeconds(10);

  /** So many questions take at least 90 s, for which a paused gateway keeps its transactions. */
  static final int MOST_UNANSWERED = 9;

  private final ShuffleFiles files;
  private final BiPredicate<String, Long> isRunningAt;
  private final Runnable pause;
  private final Set<Long> watched = ConcurrentHashMap.newKeySet();

  /** The predicate asks a gateway about a query, and throws if it gets no answer. */
  OrphanedShuffles(ShuffleFiles files, BiPredicate<String, Long> isRunningAt) {
    this(files, isRunningAt, () -> Uninterruptibles.sleepUninterruptibly(PAUSE));
  }

  OrphanedShuffles(ShuffleFiles files, BiPredicate<String, Long> isRunningAt, Runnable pause) {
    this.files = files;
    this.isRunningAt = isRunningAt;
    this.pause = pause;
  }

  /** Hears that a task of this query may make a shuffle file. It returns at once. */
  void watch(long query, String gateway) {
    if (watched.add(query)) {
      Thread.startVirtualThread(() -> releaseOnceOrphaned(query, gateway));
    }
  }

  /** Returns once the query has no files here. */
  void releaseOnceOrphaned(long query, String gateway) {
    int unanswered = 0;
    for (pause.run(); files.hasAnyOf(query); pause.run()) {
      try {
        unanswered = isRunningAt.test(gateway, query) ? 0 : MOST_UNANSWERED;
      } catch (RpcException | SqlException _) {
        unanswered++;
      }
      if (unanswered >= MOST_UNANSWERED) {
        files.release(query);
      }
    }
    watched.remove(query);
  }
}
