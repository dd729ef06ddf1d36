package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker only logs that its warm-up failed, so nothing else would notice. */
class JitWarmUpTest {
  @TempDir Path directory;

  @Test
  void everyTaskCompletesAloneAndCountsAsNoWork() throws InterruptedException {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (RpcServer server = new RpcServer("worker", loopback, Optional.empty());
        RpcClient rpc =
            new RpcClient(_ -> Optional.of("127.0.0.1:" + server.port()), Optional.empty());
        SegmentStore real = SegmentStore.open(directory.resolve("real"))) {
      MemoryBudget memory = MemoryBudget.ofNode(128 << 20, directory.resolve("spill"));
      // Without a directory, a task that asked for another worker would fail.
      TaskService tasks = new TaskService("worker", real, rpc, null, memory, 1);
      tasks.serveOn(server);
      new JitWarmUp(tasks).runOnNewMap(directory.resolve("warm-up"));
      assertThat(tasks.cpu()).isZero();
      assertThat(real.inventory(0).bytes()).isZero();
    }
  }

  @Test
  void aGatewayCanPlanThem() {
    assertThatCode(GatewayWarmUp::run).doesNotThrowAnyException();
  }
}
