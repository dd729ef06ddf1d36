package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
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
}
