package org.geoquilt.cluster.warmup;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.SegmentStore;

/**
 * The part of a worker's warm-up that nobody waits for: it copies the likely rims, and goes on with
 * the made-up queries until real ones come. A bulk load is published after the workers have warmed
 * up for it, and its rows then belong to other tables. So this watches the catalog after a load.
 * See journal/first-seconds.md.
 */
final class BackgroundWarmUp {
  /** The gateway of a load says when it has published it, but may fail before that. */
  private static final Duration WATCH = Duration.ofSeconds(90);

  private static final Duration CATALOG_PAUSE = Duration.ofSeconds(1);

  private final TaskService tasks;
  private final SegmentStore store;
  private final RimPrefetch rims;
  private final Guesses guesses;
  private final Supplier<Snapshot> latest;
  private final Function<Snapshot, KeyRanges> ownKeys;

  /** How many loads and moves are waiting for a warm-up. */
  private final AtomicInteger awaited = new AtomicInteger();

  private final AtomicBoolean hasLoaded = new AtomicBoolean();

  /** The tables that the last load's warm-up saw. Once there are others, it has been published. */
  private volatile List<Long> loadedTables = List.of();

  private final TrimDelay trimming = new TrimDelay(System::nanoTime);
  private final ReentrantLock copying = new ReentrantLock();
  private volatile List<Long> tablesOfRims = List.of();
  private volatile boolean owesGuesses;

  // These belong to the thread that glances.
  private long watchesUntil = System.nanoTime();
  private Duration seenWork = Duration.ZERO;

  BackgroundWarmUp(
      TaskService tasks,
      SegmentStore store,
      RimPrefetch rims,
      Guesses guesses,
      Supplier<Snapshot> latest,
      Function<Snapshot, KeyRanges> ownKeys) {
    this.tasks = tasks;
    this.store = store;
    this.rims = rims;
    this.guesses = guesses;
    this.latest = latest;
    this.ownKeys = ownKeys;
  }

  /** Stands still while a warm-up runs that somebody waits for. */
  void pauseFor(Runnable awaitedWarmUp) {
    awaited.incrementAndGet();
    try {
      awaitedWarmUp.run();
    } finally {
      awaited.decrementAndGet();
    }
  }

  void noteLoad(Snapshot unpublished) {
    loadedTables = LikelyJoins.storagesOf(unpublished);
    hasLoaded.set(true);
  }

  /**
   * To be called every second or so, by one thread.
   *
   * @param hasIndexed whether the indexes of many new rows have just been built
   * @param guessing whether the worker still knows nothing of the real queries
   * @param checkpoint throws to stop
   */
  void glance(boolean hasIndexed, boolean guessing, Runnable checkpoint) {
    if (awaited.get() > 0) {
      return;
    }
    boolean loaded = hasLoaded.getAndSet(false);
    watchesUntil = loaded ? System.nanoTime() + WATCH.toNanos() : watchesUntil;
    boolean hasNewRows = loaded || (hasIndexed && guessing);
    tablesOfRims = hasNewRows ? List.of() : tablesOfRims;
    if (hasNewRows || System.nanoTime() - watchesUntil < 0) {
      Snapshot snapshot = latest.get();
      if (!LikelyJoins.storagesOf(snapshot).equals(loadedTables)) {
        watchesUntil = System.nanoTime();
      }
      // Queries do not stop it, since they would copy the same rims at a greater cost.
      copyRims(snapshot, paced(checkpoint));
    }
    trimming.prepare(kept -> locked(() -> rims.run(latest.get(), kept, paced(checkpoint))));
    if (guessing) {
      rims.keep();
      guessWhileIdle(checkpoint);
    } else {
      guesses.dropWrongOnes();
    }
  }

  /** Copies the likely rims, unless it has done so for these tables. Any thread may call this. */
  void copyRims(Snapshot snapshot, Runnable checkpoint) {
    List<Long> tables = LikelyJoins.storagesOf(snapshot);
    locked(
        () -> {
          if (!tables.equals(tablesOfRims)) {
            tablesOfRims = tables;
            owesGuesses = true;
            rims.run(snapshot, KeyRanges.ALL, checkpoint);
          }
        });
  }

  /** See {@link TrimDelay#allows}. */
  boolean mayTrim() {
    return trimming.allows(ownKeys.apply(latest.get()));
  }

  private void locked(Runnable work) {
    copying.lock();
    try {
      work.run();
    } finally {
      copying.unlock();
    }
  }

  private Runnable paced(Runnable checkpoint) {
    Runnable throttle = tasks.background().throttle(() -> TaskService.RESTS_OF_A_WARM_UP);
    return () -> {
      checkpoint.run();
      throttle.run();
    };
  }

  /**
   * Copies the rims of keys that the worker has gained.
   *
   * @param guessesIndexes whether to build their likely indexes, most of which no query may use
   */
  void extendRims(Snapshot snapshot, boolean guessesIndexes, Runnable checkpoint) {
    if (guessesIndexes) {
      tablesOfRims = List.of();
      copyRims(snapshot, checkpoint);
    } else {
      locked(() -> rims.copy(snapshot, KeyRanges.ALL, checkpoint));
    }
  }

  private void guessWhileIdle(Runnable checkpoint) {
    Duration work = seenWork;
    seenWork = tasks.cpu();
    if (!owesGuesses || !isIdleSince(work) || !IdleCores.areSpare()) {
      return;
    }
    Supplier<Snapshot> lately = Suppliers.memoizeWithExpiration(latest::get, CATALOG_PAUSE);
    Snapshot snapshot = lately.get();
    List<Long> tables = LikelyJoins.storagesOf(snapshot);
    owesGuesses = false;
    guesses.run(
        snapshot,
        ownKeys.apply(snapshot),
        () -> {
          checkpoint.run();
          if (!isIdleSince(work) || !tables.equals(LikelyJoins.storagesOf(lately.get()))) {
            owesGuesses = true;
            throw new CancellationException("the worker has other things to do");
          }
        });
  }

  private boolean isIdleSince(Duration work) {
    return awaited.get() == 0
        && !store.isWriting()
        && tasks.queue() == 0
        && tasks.cpu().equals(work);
  }
}
