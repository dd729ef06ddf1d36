package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node only logs that its rehearsal failed, so nothing else would notice. */
@Tag("slow")
class DressRehearsalTest {
  @TempDir Path home;

  @Test
  void testEveryStatementSucceedsInBothProtocolsAndNothingIsLeft() throws Exception {
    Path directory = Files.createDirectories(home.resolve("rehearsal/rehearsal-worker-1"));
    Files.writeString(directory.resolve("lineage"), "left by a node that was killed");
    AtomicInteger rounds = new AtomicInteger();

    DressRehearsal.run(
        directory.getParent(), Optional.empty(), 2, () -> {}, rounds::incrementAndGet);

    assertThat(rounds).hasValue(2);
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void testCheckpointStopsItAndNothingIsLeft() {
    AtomicInteger checkpoints = new AtomicInteger();
    Runnable stopSoon =
        () -> {
          if (checkpoints.incrementAndGet() > 2) {
            throw new CancellationException();
          }
        };
    assertThatThrownBy(
            () -> DressRehearsal.run(home.resolve("a"), Optional.empty(), 2, stopSoon, () -> {}))
        .isInstanceOf(CancellationException.class);
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void testStoppedNodeLeavesNoRehearsalBehind() throws Exception {
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", 0);
    NodeOptions options =
        new NodeOptions(
            "a",
            home,
            new InetSocketAddress(address.getHost(), 0),
            address,
            "zone",
            "memory",
            Optional.empty(),
            Relocation.NONE);
    try (Node node = new Node(options)) {
      new DressRehearsal(node, new DressRehearsal.Demand(() -> Duration.ZERO, () -> true))
          .start(() -> true);
      while (!Files.exists(home.resolve("rehearsal/rehearsal-worker-1"))) {
        Thread.sleep(10);
      }

      node.finishWork(Duration.ofMinutes(5));

      assertThat(home.resolve("rehearsal")).doesNotExist();
    }
  }
}
