package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;

/**
 * A worker's rehearsal of {@link LikelyQueries}, which goes on where it was stopped. Only real rows
 * get the code compiled that real rows need, and that takes longer than a load's client should
 * wait. So the rest is done in idle time. Thread-safe. See journal/first-seconds.md.
 */
final class Guesses {
  private static final int ROUNDS = 40;

  /** It begins again for other tables, and once the stored bytes have grown by this factor. */
  private static final double NOTABLE_GROWTH = 1.5;

  /** It takes no more time than this for the same rows, however slow its queries are. */
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private final TaskService tasks;
  private final SegmentStore store;
  private final DerivedDataCache cache;
  private final AtomicBoolean hasGuessed = new AtomicBoolean();
  private final ReentrantLock running = new ReentrantLock();

  // These are guarded by the lock.
  private final RandomGenerator random = new SplittableRandom(1);
  private List<Long> tables = List.of();
  private long bytes;
  private int rounds;
  private long spentNanos;

  Guesses(TaskService tasks, SegmentStore store, DerivedDataCache cache) {
    this.cache = cache;
    this.tasks = tasks;
    this.store = store;
  }

  /** Runs the rounds that are left, until the checkpoint throws. */
  void run(Snapshot snapshot, KeyRanges keys, Runnable checkpoint) {
    running.lock();
    long began = System.nanoTime();
    try (SegmentRefs refs = store.newRefs()) {
      List<Long> storages = LikelyJoins.storagesOf(snapshot);
      if (store.bytes() > NOTABLE_GROWTH * bytes || !storages.equals(tables)) {
        tables = storages;
        bytes = store.bytes();
        rounds = 0;
        spentNanos = 0;
      }
      LikelyQueries queries = LikelyQueries.of(snapshot, refs, random);
      if (queries.canJoin() && rounds < ROUNDS && spentNanos < LIMIT.toNanos()) {
        try {
          new Rehearsal(tasks, TaskService.WarmUp.MADE_UP, () -> snapshot, keys)
              .run(() -> nextRound(queries, began), ROUNDS - rounds, checkpoint);
        } finally {
          cache.beginProbation();
          hasGuessed.set(true);
        }
      }
    } finally {
      spentNanos += System.nanoTime() - began;
      running.unlock();
    }
  }

  /** To be called once real queries have run for a while: frees what those have not read. */
  void dropWrongOnes() {
    if (hasGuessed.getAndSet(false)) {
      cache.endProbation();
    }
  }

  private List<Plan> nextRound(LikelyQueries queries, long began) {
    rounds++;
    return spentNanos + System.nanoTime() - began < LIMIT.toNanos() ? queries.tasks() : List.of();
  }
}
