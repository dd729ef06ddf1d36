package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.command.MemorySize;
import org.geoquilt.node.command.NodeCommand;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RenewalTest {
  @Test
  void testRunningClusterGetsANewCertificate(@TempDir Path directory) throws Exception {
    LocalCluster cluster = new LocalCluster(directory, System.out);
    LocalCluster.Request request =
        new LocalCluster.Request(
            1, null, 1, FreePorts.take(20), null, null, false, new MemorySize(256), 1, true);
    try {
      cluster.up(request);
      Path certificate = cluster.keys().certificates().orElseThrow().member();
      String first = Files.readString(certificate);

      cluster.up(request);
      assertThat(Files.readString(certificate).equals(first)).isFalse();

      // A node with the new certificate must still reach those that have the old one.
      cluster
          .processes()
          .stop(
              List.of(cluster.processes().running().get("gateway-1")),
              NodeCommand.LONGEST_USUAL_STOP);
      cluster.up(request);
      try (BenchClient client =
          BenchServer.of(cluster.keys().variables(cluster.existingShape())).connect(0)) {
        client.execute("CREATE TABLE t AS SELECT 7 AS n");
        assertThat(client.number("TABLE t")).isEqualTo(7);
      }
    } finally {

      cluster.down();
    }
  }
}
