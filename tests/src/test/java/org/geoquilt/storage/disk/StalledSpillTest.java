package org.geoquilt.storage.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.node.TestCluster;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.SpillFile;
import org.geoquilt.runtime.Checkpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledSpillTest {
  @Test
  void aTaskThatWouldWaitForTheDiskCanStillBeCancelled(@TempDir Path directory) {
    FaultyDisk files = new FaultyDisk();
    Volume volume = new Volume(new WatchedDisk(files), directory);
    Batch rows = new Batch(1, List.of(new LongVector(new long[] {7})));
    try (SpillFile spill = new SpillFile(MemoryBudget.ofNode(volume))) {
      files.hangWrites();
      CompletableFuture<Void> first = CompletableFuture.runAsync(() -> spill.append(0, rows));
      TestCluster.await(() -> files.faults() > 0);
      IntStream.range(0, WatchedDisk.STALLED_TICKS).forEach(_ -> volume.disk().tick());

      Runnable cancelled =
          () -> {
            throw new CancellationException();
          };
      Supplier<Void> second =
          () -> {
            spill.append(0, rows);
            return null;
          };
      assertThatThrownBy(() -> Checkpoint.during(cancelled, second))
          .isInstanceOf(CancellationException.class);
      files.heal();
      first.join();
    }
  }
}
