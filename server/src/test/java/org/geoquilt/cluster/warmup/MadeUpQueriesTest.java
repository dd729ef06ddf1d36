package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.Plan;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker only logs that its warm-up failed, so nothing else would notice. */
class MadeUpQueriesTest {
  @TempDir Path directory;

  @Test
  @Tag("slow")
  void everyTaskCompletesAloneAndCountsAsNoWork() {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (RpcServer server = new RpcServer("worker", loopback, Optional.empty());
        RpcClient rpc =
            new RpcClient(_ -> Optional.of("127.0.0.1:" + server.port()), Optional.empty());
        SegmentStore real = SegmentStore.open(directory.resolve("real"))) {
      MemoryBudget memory = MemoryBudget.ofNode(128 << 20, directory.resolve("spill"));
      // Without a directory, a task that asked for another worker would fail.
      TaskService tasks = new TaskService("worker", real, rpc, null, memory, 1);
      tasks.serveOn(server);
      runLikelyQueries(tasks, real);
      assertThat(tasks.cpu()).isZero();
      assertThat(tasks.recentTasks()).isEmpty();
    }
  }

  private void runLikelyQueries(TaskService tasks, SegmentStore store) {
    SplittableRandom random = new SplittableRandom(1);
    Snapshot map = new MadeUpSegments(store, directory, random).create();
    try (SegmentRefs refs = store.newRefs()) {
      List<Plan> plans = LikelyQueries.of(map, refs, random).tasks();

      assertThat(plans).hasSize(16);
      plans.forEach(
          plan ->
              tasks.runWarmUpTask(
                  TaskService.WarmUp.MADE_UP, map, plan, KeyRanges.ALL, Duration.ofMinutes(10)));
    }
  }

  @Test
  void aGatewayCanPlanThem() {
    assertThatCode(GatewayWarmUp::run).doesNotThrowAnyException();
  }
}
