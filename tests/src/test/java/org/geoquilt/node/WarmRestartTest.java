package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The workers here hold enough rows to warm up, which those of most tests do not. */
@Tag("slow")
class WarmRestartTest {
  private static final List<String> WORKERS = List.of("worker-1", "worker-2", "worker-3");
  private static final String JOIN =
      "SELECT count(*) FROM dots d JOIN plots p ON ST_Intersects(p.geom, d.geom) WHERE p.i % 2 = 0";

  @Test
  void testAnswersSurviveDamagedIndexesRestartsAndGrowth() throws SQLException, IOException {
    try (TestCluster cluster = new TestCluster(WORKERS.size());
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          """
          CREATE TABLE plots AS
          SELECT i, ST_MakeEnvelope(i % 50, i / 50, i % 50 + 1, i / 50 + 1) AS geom
          FROM generate_series(0, 1499) i
          """);
      analyst.run(
          """
          CREATE TABLE dots AS
          SELECT i, ST_Point((i % 1000 + 0.5) / 20, (i / 1000 + 0.5) / 20) AS geom
          FROM generate_series(0, 599999) i
          """);
      for (String worker : WORKERS) {
        TestCluster.await(
            () -> analyst.sees(JOIN, "300000") && !indexFiles(cluster, worker).isEmpty());
      }

      for (String worker : WORKERS) {
        cluster.kill(worker);
        if (worker.equals(WORKERS.getFirst())) {
          damage(indexFiles(cluster, worker));
        }
        cluster.start(worker);
        TestCluster.await(
            () -> analyst.sees("SELECT count(*) FROM system.workers WHERE NOT warming", "3"));
        assertThat(analyst.run(JOIN)).containsExactly("300000");
      }
      cluster.start("worker-4");
      analyst.run("CALL system.drain('worker-2')");

      assertThat(analyst.run(JOIN)).containsExactly("300000");
      TestCluster.await(() -> !indexFiles(cluster, "worker-4").isEmpty());
    }
  }

  private static List<File> indexFiles(TestCluster cluster, String worker) {
    File[] files =
        cluster
            .directory(worker)
            .resolve("indexes")
            .toFile()
            .listFiles((_, name) -> !name.endsWith(".partial"));
    return files == null ? List.of() : List.of(files);
  }

  private static void damage(List<File> files) throws IOException {
    for (File file : files) {
      byte[] bytes = Files.readAllBytes(file.toPath());
      bytes[bytes.length / 2] ^= 1;
      Files.write(file.toPath(), bytes);
    }
  }
}
