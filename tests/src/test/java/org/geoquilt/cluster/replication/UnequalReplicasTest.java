package org.geoquilt.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** With four workers no two files of a part are equal, so they mend each other value by value. */
@Tag("slow")
class UnequalReplicasTest {
  private static final String QUERY =
      "SELECT count(*), sum(id), sum(ST_X(geom) + ST_Y(geom)), md5(string_agg(note, '')) FROM places";
  private static final String HEALTH = "SELECT min(healthy_replicas) FROM system.tiles";

  @Test
  void aBadBlockInEveryFileLosesNoRow() throws IOException, SQLException {
    String[] workers = {"worker-1", "worker-2", "worker-3", "worker-4"};
    try (TestCluster cluster = new TestCluster(workers.length);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          "CREATE TABLE places AS SELECT i AS id, md5(i::text) AS note,"
              + " ST_Point(i % 101, i / 101) AS geom FROM generate_series(1, 6000) i");
      List<String> answer = analyst.run(QUERY);
      TestCluster.await(() -> analyst.sees(HEALTH, "3"));
      Stream.of(workers).forEach(cluster::kill);
      for (int worker = 0; worker < workers.length; worker++) {
        try (Stream<Path> files =
            Files.list(cluster.directory(workers[worker]).resolve("segments"))) {
          for (Path file : files.toList()) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length * (worker + 1) / 6] ^= 1;
            Files.write(file, bytes);
          }
        }
      }
      cluster.start(workers);

      TestCluster.await(() -> isWhole(analyst));
      assertThat(analyst.run(QUERY)).isEqualTo(answer);
    }
  }

  private static boolean isWhole(SqlClient analyst) {
    try {
      // Reading is what finds the damage.
      analyst.run(QUERY);
      return analyst.sees(HEALTH, "3");
    } catch (SQLException _) {
      return false;
    }
  }
}
