package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.health.CachedClusterDirectory;
import org.geoquilt.node.Node;
import org.geoquilt.node.TestCluster;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryReplayTest {
  @Test
  void testOnlyQueriesWithoutEffectsAreReplayed(@TempDir Path spill) throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE TABLE t AS SELECT 1 AS i");
      client.run("CREATE SEQUENCE s");
      Node gateway = cluster.gateway(1);
      QueryDriver driver =
          new QueryDriver(
              gateway.name(),
              gateway.client(),
              CachedClusterDirectory.forGateway(gateway.catalog()),
              MemoryBudget.ofNode(64 << 20, spill),
              gateway.catalog()::pin);
      QueryReplay replay = new QueryReplay(gateway.catalog(), driver);
      Predicate<String> runs =
          text -> replay.replay(text, "geoquilt", Duration.ofMinutes(10), () -> {});

      assertThat(runs).accepts("SELECT count(*) FROM t a JOIN t b USING (i)");
      assertThat(runs)
          .rejectsAll(
              List.of(
                  "INSERT INTO t VALUES (2) RETURNING i",
                  "WITH gone AS (DELETE FROM t RETURNING i) SELECT * FROM gone",
                  "SELECT * INTO u FROM t",
                  "SELECT 1; DELETE FROM t",
                  "SELECT nextval('s') FROM t",
                  "SELECT pg_terminate_backend(1)",
                  "SELECT pg_sleep(0)"));
      assertThat(client.run("SELECT sum(i) FROM t")).containsExactly("1");
      assertThat(client.run("SELECT nextval('s')")).containsExactly("1");

      // All readers see in system.queries whether a replay has failed.
      client.run("CREATE USER ann IN ROLE reader");
      client.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
      String failsOnHiddenRow = "SELECT 1 / (i - 1) FROM t";
      assertThat(runs).rejects(failsOnHiddenRow);
      assertThat(replay.replay(failsOnHiddenRow, "ann", Duration.ofMinutes(10), () -> {})).isTrue();
    }
  }
}
