package org.geoquilt.cluster.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JIT warm-up: runs joins of made-up tables, once, on a worker that has been given rows and has
 * nothing to do. On one core, compiling takes longer than a join of ten million points, and the
 * first analysts after a load or a restart would otherwise wait for it.
 */
public final class JitWarmUp implements AutoCloseable {
  /**
   * A system property that is true on a worker whose idle time belongs to many others.
   *
   * <p>Skipping saves CPU: a worker had used 11 to 12 s by the end of a small load, and 23 s with
   * the warm-up. It is off by default because the p99 of the first 10 s then rose from 2.1 to 2.2 s
   * to 3.5 to 3.6 s. Turn it on with more than eight workers for each processor, as {@code up}
   * does. See journal/warm-up.md.
   */
  public static final String SKIP_PROPERTY = "geoquilt.skipRehearsal";

  private static final long LEAST_HEAP_BYTES = 384 << 20;

  /** Real tasks that have run for this long have had the same effect. */
  private static final Duration WARM_ENOUGH = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);
  private static final int MAPS = 2;
  private static final int ROUNDS_A_MAP = 12;
  private static final Logger LOG = LoggerFactory.getLogger(JitWarmUp.class);

  /** Workers that share a JVM share its compiled code. */
  private static final AtomicBoolean BEGUN = new AtomicBoolean();

  private final TaskService tasks;
  private final SplittableRandom random = new SplittableRandom(1);
  private Duration realWork = Duration.ZERO;
  private Thread thread;
  private boolean closed;

  public JitWarmUp(TaskService tasks) {
    this.tasks = tasks;
  }

  /**
   * Returns at once. The directory is its own, and is gone afterwards; then the worker's idle time
   * goes to the prebuilder.
   */
  public void schedule(SegmentStore real, Path directory, IndexPrebuilder prebuilder) {
    if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES
        && !Boolean.getBoolean(SKIP_PROPERTY)) {
      real.onceItHolds(SlowStart.LEAST_STORED_BYTES, () -> begin(directory, prebuilder));
    }
  }

  private synchronized void begin(Path directory, IndexPrebuilder prebuilder) {
    if (!closed && !BEGUN.getAndSet(true)) {
      thread =
          Thread.ofPlatform().daemon().name("jit-warm-up").start(() -> run(directory, prebuilder));
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (thread != null) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread, STOP_LIMIT);
    }
  }

  private void run(Path directory, IndexPrebuilder prebuilder) {
    try {
      try {
        for (int map = 0; map < MAPS && awaitIdleness(); map++) {
          delete(directory);
          runOnNewMap(directory);
        }
        LOG.info("warmed up");
      } catch (RuntimeException e) {
        LOG.warn("gave up warming up the compiler: {}", e.toString());
      } finally {
        delete(directory);
      }
      prebuilder.keepWarm(tasks::isBusy);
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.info("stopped warming up: {}", e.toString());
    }
  }

  void runOnNewMap(Path directory) throws InterruptedException {
    try (SegmentStore store = SegmentStore.open(directory)) {
      Snapshot map = new WarmUpTables(store, directory, random).create();
      for (int round = 0; round < ROUNDS_A_MAP; round++) {
        for (Plan task : new WarmUpQueries(map, random).tasks()) {
          if (!awaitIdleness()) {
            return;
          }
          tasks.runWarmUpTask(store, map, task, WarmUpTables.someKeys(random));
        }
      }
    }
  }

  /** Waits until no real task has run for a moment; false when it is time to stop. */
  private boolean awaitIdleness() throws InterruptedException {
    while (!tasks.cpu().equals(realWork) && realWork.compareTo(WARM_ENOUGH) < 0) {
      realWork = tasks.cpu();
      Thread.sleep(PAUSE);
    }
    return realWork.compareTo(WARM_ENOUGH) < 0 && !Thread.currentThread().isInterrupted();
  }

  private static void delete(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
