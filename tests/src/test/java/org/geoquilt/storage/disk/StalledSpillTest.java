package org.geoquilt.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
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
import org.geoquilt.runtime.Timers;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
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
      CompletableFuture<Void> first =
          CompletableFuture.runAsync(() -> spill.append(0, rows), Thread::startVirtualThread);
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

  @Test
  @Tag("slow")
  void testLoadFailsAtAGatewayWhoseDiskHangs() throws SQLException {
    String load =
        "BEGIN; SAVEPOINT s; INSERT INTO notes SELECT repeat(md5(i::text), 100) FROM generate_series(1, 30000) i; COMMIT";
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run("CREATE TABLE notes (note text)");
      cluster.gateway(1).giveUpHungDisk();
      FaultyDisk disk = cluster.disk("coordinator-1");
      disk.hangWrites();
      // Without this, a load that waits for the disk would hang the test.
      var _ = Timers.after(Duration.ofMinutes(2), disk::heal);

      assertThatThrownBy(() -> sql.run(load)).hasFieldOrPropertyWithValue("SQLState", "58000");
      disk.heal();
      TestCluster.await(() -> catchThrowable(() -> sql.run("ROLLBACK; " + load)) == null);
      assertThat(sql.run("SELECT count(*) FROM notes")).containsExactly("30000");
    }
  }
}
