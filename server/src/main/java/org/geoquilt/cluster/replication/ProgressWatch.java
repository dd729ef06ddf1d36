package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A watchdog: lets a caller wait for work for as long as that goes on, however slowly, and fails
 * the wait once the work has stood still. The work itself is not stopped. Thread-safe.
 */
final class ProgressWatch {
  /** The longest step without a sign of life is the sync of a large file. */
  static final Duration STANDSTILL = Duration.ofMinutes(1);

  private final LongSupplier clock;

  private record Wait(CompletableFuture<?> work, long began) {}

  private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();

  private volatile long lastStep;

  ProgressWatch(LongSupplier clock) {
    this.clock = clock;
    lastStep = clock.getAsLong();
  }

  /** The work calls this often. */
  void step() {
    lastStep = clock.getAsLong();
  }

  <T> CompletableFuture<T> watch(CompletableFuture<T> work) {
    waits.add(new Wait(work, clock.getAsLong()));
    return work;
  }

  /** To be called every second or so. */
  void look() {
    long since = clock.getAsLong() - STANDSTILL.toNanos();
    waits.forEach(
        wait -> {
          if (wait.began - since <= 0 && lastStep - since <= 0) {
            wait.work.completeExceptionally(
                new SqlException(SqlState.UNAVAILABLE, "its merges have stood still for a minute"));
          }
        });
    waits.removeIf(wait -> wait.work.isDone());
  }
}
