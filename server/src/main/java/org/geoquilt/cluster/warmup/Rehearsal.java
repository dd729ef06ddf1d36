package org.geoquilt.cluster.warmup;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Plan;
import org.geoquilt.rpc.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks on some of a worker's own keys, and discards their output. That compiles their code,
 * and derives whatever they would: indexes, ordered copies, rollups, prepared shapes and rims.
 */
record Rehearsal(
    TaskService tasks, TaskService.WarmUp kind, Supplier<Snapshot> snapshot, KeyRanges keys) {
  /** It includes the time in which the task gives way to real ones. */
  private static final Duration TASK_LIMIT = Duration.ofSeconds(15);

  /** A plan that took this long to fail is not tried again. */
  private static final long SLOW_FAILURE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** Asks for the plans once in each round. The checkpoint is called before each task. */
  void run(Supplier<List<Plan>> plans, int rounds, Runnable checkpoint) {
    Set<Plan> abandoned = Sets.newIdentityHashSet();
    int completed = 0;
    int failed = 0;
    String lastFailure = "";
    try {
      for (int round = 0; round < rounds; round++) {
        Snapshot current = snapshot.get();
        for (Plan plan : plans.get().stream().filter(each -> !abandoned.contains(each)).toList()) {
          checkpoint.run();
          long began = System.nanoTime();
          try {
            tasks.runWarmUpTask(kind, current, plan, keys, TASK_LIMIT);
            completed++;
          } catch (IllegalStateException | RpcException e) {
            lastFailure = ", the last for " + Throwables.getRootCause(e);
            failed++;
            if (System.nanoTime() - began > SLOW_FAILURE_NANOS) {
              abandoned.add(plan);
            }
          }
        }
      }
    } finally {
      LOG.info("rehearsed {} tasks, and gave up {}{}", completed, failed, lastFailure);
    }
  }
}
