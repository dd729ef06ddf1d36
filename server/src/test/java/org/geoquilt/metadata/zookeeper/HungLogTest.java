package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.geoquilt.error.SqlState;
import org.geoquilt.node.FreePorts;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server that takes connections, and commits nothing. */
@Tag("slow")
class HungLogTest {
  private volatile CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);

  private static List<StoreOperation> creating(String path) {
    return List.of(new StoreOperation.Create(path, new byte[0], false));
  }

  @Test
  void afterOneLostWriteRequestsFailUnsentUntilItCommitsAgain(@TempDir File directory)
      throws Exception {
    EmbeddedZooKeeper.configureProcess();
    FileTxnSnapLog log =
        new FileTxnSnapLog(directory, directory) {
          @Override
          public void commit() throws IOException {
            disk.join();
            super.commit();
          }
        };
    int port = FreePorts.take(1);
    ServerCnxnFactory server = ServerCnxnFactory.createFactory(FreePorts.onLoopback(port), 10);
    server.startup(new ZooKeeperServer(log, 500, ""));
    try (ZooKeeperStore store =
        new ZooKeeperStore("127.0.0.1:" + port, Duration.ofSeconds(4), Optional.empty())) {
      awaitCommit(store);
      disk = new CompletableFuture<>();
      assertThat(store.apply(creating("/first"))).isEqualTo(MetadataStore.Outcome.UNKNOWN);
      assertThatThrownBy(() -> store.apply(creating("/second")))
          .extracting("state")
          .isEqualTo(SqlState.UNAVAILABLE);
      assertThatThrownBy(() -> store.read("/first"))
          .extracting("state")
          .isEqualTo(SqlState.UNAVAILABLE);
      assertThat(store.session()).isZero();

      disk.complete(null);
      awaitCommit(store);
      assertThat(store.list("/")).contains("first").doesNotContain("second");
    } finally {
      disk.complete(null);
      server.shutdown();
    }
  }

  private static void awaitCommit(ZooKeeperStore store) throws InterruptedException {
    while (!store.canCommit()) {
      Thread.sleep(10);
    }
  }
}
