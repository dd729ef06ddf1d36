package org.geoquilt.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.geoquilt.node.FreePorts;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartWatchdogTest {
  private final CompletableFuture<String> dump = new CompletableFuture<>();

  @Test
  void aStartThatWaitsForEverIsShownWithItsStack() throws Exception {
    try (StartWatchdog _ = new StartWatchdog(Duration.ofMillis(300), dump::complete)) {
      assertThat(dump.get(3, TimeUnit.MINUTES))
          .contains("aStartThatWaitsForEverIsShownWithItsStack");
    }
  }

  @Test
  void oneThatKeepsAskingForOthersIsLeftAlone() throws InterruptedException {
    try (StartWatchdog _ = new StartWatchdog(Duration.ofSeconds(2), dump::complete)) {
      for (int attempt = 0; attempt < 300; attempt++) {
        Thread.sleep(10);
      }
    }
    assertThat(dump).isNotDone();
  }

  @Test
  @Tag("slow")
  void soIsOneThatWaitsForZooKeeperToReplayALongLog(@TempDir Path directory) throws IOException {
    startZooKeeper(directory).close();
    try (FileTxnLog log = new FileTxnLog(directory.resolve("version-2").toFile())) {
      long last = Math.max(0, log.getLastLoggedZxid());
      SetDataTxn change = new SetDataTxn("/none", new byte[0], 1);
      for (long id = last + 1; id < last + 1_000_000; id++) {
        TxnHeader header = new TxnHeader(1, 1, id, 0, OpCode.setData);
        log.append(new Request(1, 1, OpCode.setData, header, change, id));
      }
      log.commit();
    }
    try (StartWatchdog _ = new StartWatchdog(Duration.ofSeconds(2), dump::complete);
        EmbeddedZooKeeper _ = startZooKeeper(directory)) {
      assertThat(dump).isNotDone();
    }
  }

  private static EmbeddedZooKeeper startZooKeeper(Path directory) {
    InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(Ensemble.PORTS));
    Ensemble ensemble = Ensemble.parse("127.0.0.1:" + address.getPort());
    return new EmbeddedZooKeeper(
        new ZooKeeperDirectory(directory), ensemble, 1, address, Optional.empty(), () -> {});
  }
}
