package org.geoquilt.bench.mix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The whole system through pgJDBC, against PostGIS's answers. */
@Tag("slow")
class AtlasOnClusterTest {
  private static final Atlas ATLAS = new Atlas(0.00025, 1);
  private static final String[] NODES = {
    "worker-1", "worker-2", "worker-3", "worker-4", "worker-5", "coordinator-1"
  };

  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, UTF_8);

  @Test
  void answersAreRightWithAWorkerDownAndAfterARestart() throws SQLException, InterruptedException {
    try (TestCluster cluster = new TestCluster(NODES.length - 1)) {
      BenchServer server =
          new BenchServer(
              List.of("127.0.0.1:" + cluster.port(1)),
              "geoquilt",
              "geoquilt",
              TestCluster.PASSWORD);
      new AtlasLoader(server, ATLAS, 2).load(out);
      check(server);

      cluster.kill("worker-2");
      check(server);

      cluster.start("worker-2");
      List.of(NODES).forEach(cluster::kill);
      cluster.start(NODES);
      check(server);

      Mix.Traffic traffic = new Mix.Traffic(4, Duration.ofSeconds(3), Duration.ofSeconds(1), 1, 10);
      Mix mix = new Mix(server, ATLAS, traffic, out);
      assertThat(mix.run() && mix.verify(server)).as(printed.toString(UTF_8)).isTrue();
    }
  }

  private void check(BenchServer server) throws SQLException {
    List<AtlasQuery> failed = new SoloRun(server, out).check(ATLAS.scale());
    assertThat(failed).as(printed.toString(UTF_8)).isEmpty();
  }
}
