package org.geoquilt.cluster.warmup;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.dispatch.Task;
import org.geoquilt.cluster.dispatch.TaskReply;
import org.geoquilt.cluster.health.WorkerStatus;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.plan.Plan;
import org.geoquilt.sql.planner.PlannerWarmUp;

/**
 * JIT warm-up for a gateway: loads the code that plans joins and sends them, once in a process.
 * That takes seconds, so a gateway listens only afterwards, and clients meanwhile go to warm
 * gateways.
 */
public final class GatewayWarmUp {
  /** On a machine that is this slow, a cold gateway is better than none. */
  private static final Duration WAIT_LIMIT = Duration.ofSeconds(30);

  private static final Supplier<Thread> THREAD =
      Suppliers.memoize(
          () -> Thread.ofPlatform().daemon().name("warm-up").start(GatewayWarmUp::run));

  private GatewayWarmUp() {}

  /** Returns at once, so that the node can wait for the catalog meanwhile. */
  public static void begin() {
    var _ = THREAD.get();
  }

  public static void await() {
    Uninterruptibles.joinUninterruptibly(THREAD.get(), WAIT_LIMIT);
  }

  static void run() {
    PlannerWarmUp.run();
    Snapshot map = WarmUpTables.described();
    for (Plan task : new WarmUpQueries(map, new SplittableRandom(1)).tasks()) {
      RecordCodec.of(Plan.class).encode(task);
    }
    map.tables().forEach(RecordCodec.of(Table.class)::encode);
    List.of(Task.class, TaskReply.class, WorkerStatus.class, Batch.class).forEach(RecordCodec::of);
  }
}
