package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.geometry.Cell;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerWarmUpTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"worker, 1e7, true", "worker, 100, false", "other, 1e7, false"})
  void testEmptyWorkerAsksToBeSparedOnlyIfItHasLostManyRows(
      String replica, double rows, boolean spared) throws InterruptedException {
    Layout layout = new Layout(List.of(new Tile(Cell.ROOT, rows, List.of(replica, "mirror"))));
    Snapshot snapshot = new Snapshot(1, List.of(), layout);
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    MemoryBudget memory = MemoryBudget.ofNode(128 << 20, directory.resolve("spill"));
    try (RpcServer server = new RpcServer("worker", loopback, Optional.empty());
        RpcClient rpc = new RpcClient(_ -> Optional.empty(), Optional.empty());
        SegmentStore store = SegmentStore.open(directory.resolve("rows"))) {
      TaskService tasks = new TaskService("worker", store, rpc, null, memory, 1);
      AtomicBoolean heldWhenItJoined = new AtomicBoolean();
      try (WorkerWarmUp warmUp =
          new WorkerWarmUp(
              "worker", Volume.of(directory), store, memory, tasks, rpc, () -> snapshot)) {
        warmUp.start(server, () -> heldWhenItJoined.set(isHeld(tasks)));

        assertThat(heldWhenItJoined.get()).isEqualTo(spared);
        // Without a mirror that answers queries, it has nothing to wait for.
        while (isHeld(tasks)) {
          Thread.sleep(10);
        }
        assertThat(warmUp.joinsTraffic()).isFalse();
      }
    }
  }

  private static boolean isHeld(TaskService tasks) {
    return SlowStart.isHeld(tasks.slowStart().remainingNanos(System.nanoTime()));
  }
}
