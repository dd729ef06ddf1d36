package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.geoquilt.bench.hard.Hostile;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.command.MemorySize;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers in processes of their own, since a heap is shared by all that is in one. */
@Tag("slow")
class SmallHeapsTest {
  private static final List<String> TOO_LARGE =
      List.of(
          "a text that doubles",
          "an array of characters",
          "a fine buffer",
          "a large broadcast",
          "a comb across a comb");

  @TempDir Path directory;

  @Test
  void aQueryThatWantsTooMuchMemoryFailsAlone() throws Exception {
    int port = FreePorts.take(20);
    LocalCluster cluster = new LocalCluster(directory, System.out);
    try {
      cluster.up(
          new LocalCluster.Request(
              2, null, 1, port, null, null, false, new MemorySize(256), 1, false));
      String password = Files.readString(directory.resolve("password")).strip();
      BenchServer server =
          new BenchServer(List.of("127.0.0.1:" + port), "geoquilt", "geoquilt", password);
      try (Hostile hostile = new Hostile(server)) {
        for (String name : TOO_LARGE) {
          Hostile.Outcome outcome = hostile.attack(name, 2, Duration.ZERO);
          assertThat(outcome.attackers()).as(name).containsOnly("53200");
          assertThat(outcome.bystander()).as(name).containsOnly(Hostile.ANSWERED);
        }
        assertThat(hostile.attack("stored texts", 1, Duration.ZERO).attackers())
            .containsOnly(Hostile.ANSWERED);
      }
      for (String worker : List.of("worker-1", "worker-2")) {
        assertThat(directory.resolve(worker + "/log")).content().doesNotContain("OutOfMemory");
      }
    } finally {
      cluster.down();
    }
  }
}
