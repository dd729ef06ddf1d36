package org.geoquilt.cluster.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.store.SegmentStore;

/**
 * JIT warm-up: runs joins of made-up tables, on a worker whose own rows are still arriving. On one
 * core, compiling takes longer than a join of ten million points, and the first analysts after a
 * load would otherwise wait for it. For one thread.
 */
final class JitWarmUp {
  /** Nobody waits for these tasks, so this only ends one that hangs. */
  static final Duration TASK_LIMIT = Duration.ofMinutes(10);

  private static final int MAPS = 2;
  private static final int ROUNDS_A_MAP = 12;

  private final TaskService tasks;
  private final SplittableRandom random = new SplittableRandom(1);

  JitWarmUp(TaskService tasks) {
    this.tasks = tasks;
  }

  /** The directory is its own, and is gone afterwards. The checkpoint may wait, or throw. */
  void run(Path directory, Runnable checkpoint) {
    try {
      for (int map = 0; map < MAPS; map++) {
        checkpoint.run();
        delete(directory);
        runOnNewMap(directory, checkpoint);
      }
    } finally {
      delete(directory);
    }
  }

  void runOnNewMap(Path directory, Runnable checkpoint) {
    try (SegmentStore store = SegmentStore.open(directory)) {
      Snapshot map = new WarmUpTables(store, directory, random).create();
      for (int round = 0; round < ROUNDS_A_MAP; round++) {
        for (Plan task : new WarmUpQueries(map, random).tasks()) {
          checkpoint.run();
          tasks.runWarmUpTask(store, map, task, WarmUpTables.someKeys(random), TASK_LIMIT);
        }
      }
    }
  }

  private static void delete(Path directory) {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
