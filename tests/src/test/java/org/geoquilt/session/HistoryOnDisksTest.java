package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.controller.LayerWatch;
import org.geoquilt.node.Node;
import org.geoquilt.node.TestCluster;
import org.geoquilt.storage.store.Inventory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks that history is moved, repaired and given back like any other rows. */
@Tag("slow")
class HistoryOnDisksTest {
  private static final String SUM = "SELECT count(*), sum(id) FROM ";
  private static final String ALL = "20000|200010000";
  private static final List<String> TABLES = List.of("deleted", "truncated", "dropped");

  /** Fills three tables and empties them, and returns the version in between. */
  private static String fillAndEmpty(HistoryFixture history, String... between)
      throws SQLException {
    for (String table : TABLES) {
      history.commit(
          "CREATE TABLE "
              + table
              + " AS SELECT i AS id, md5(i::text), ST_Point(i % 170, i % 83) AS geom FROM generate_series(1, 20000) i");
    }
    String full = history.commit(between);
    history.commit("DELETE FROM deleted", "TRUNCATE truncated", "DROP TABLE dropped");
    return full;
  }

  private static void awaitNoSegments(TestCluster cluster) {
    Node gateway = cluster.gateway(1);
    ControlClient control = new ControlClient(gateway.catalog(), gateway.client());
    TestCluster.await(
        () -> {
          Map<String, Inventory> disks = control.replicaReports().inventories();
          return disks.size() == 2 && disks.values().stream().allMatch(disk -> disk.bytes() == 0);
        });
  }

  @Test
  void testHistorySurvivesLostDisksRestartsAndAMoveToOtherWorkers() throws SQLException {
    TestCluster cluster = new TestCluster(3);
    try (HistoryFixture history = new HistoryFixture(cluster)) {
      String full = fillAndEmpty(history);
      LayerWatch.awaitOneLayer(cluster, "deleted");
      for (String worker : List.of("worker-1", "worker-2", "worker-3")) {
        cluster.kill(worker);
        cluster.wipe(worker);
        cluster.start(worker);
        TestCluster.await(
            () -> history.admin().sees("SELECT min(healthy_replicas) FROM system.tiles", "3"));
      }
      cluster.start("worker-4", "worker-5", "worker-6");
      for (String worker : List.of("worker-1", "worker-2", "worker-3")) {
        history.commit("CALL system.drain('" + worker + "')");
        cluster.kill(worker);
      }
      String[] rest = {"worker-4", "worker-5", "worker-6", "coordinator-1"};
      Stream.of(rest).forEach(cluster::kill);
      cluster.start(rest);

      for (String table : TABLES) {
        assertThat(history.read(full, SUM + table)).as(table).containsExactly(ALL);
      }
    }
  }

  @Test
  void testExpiredHistoryAndAReleasedSnapshotGiveTheirSpaceBack() throws SQLException {
    try (HistoryFixture history =
        new HistoryFixture(TestCluster.keepingHistoryFor(Duration.ofSeconds(1), 1, 2))) {
      String full = fillAndEmpty(history, "CALL system.create_snapshot('full')");
      TestCluster.await(
          () ->
              history
                  .admin()
                  .sees("SELECT oldest_version > " + full + " + 2 FROM system.history", "t"));
      LayerWatch.awaitOneLayer(history.cluster(), "deleted");
      assertThat(history.failureAs("geoquilt", full, SUM + "deleted")).isEqualTo("72000");
      for (String table : TABLES) {
        assertThat(history.read("full", SUM + table)).as(table).containsExactly(ALL);
      }

      history.commit("CALL system.release_snapshot('full')");
      awaitNoSegments(history.cluster());
      TestCluster.await(() -> history.cluster().catalog().latest().history().revisions().isEmpty());
    }
  }

  @Test
  void testHistoryGivesWayToAFullDisk() throws SQLException {
    try (HistoryFixture history = new HistoryFixture(new TestCluster(2))) {
      String full = fillAndEmpty(history);
      history.cluster().disk("worker-1").failWrites("No space left on device");
      TestCluster.await(() -> history.cluster().catalog().latest().history().revisions().isEmpty());
      history.cluster().disk("worker-1").heal();

      assertThat(history.failureAs("geoquilt", full, SUM + "dropped")).isEqualTo("72000");
      awaitNoSegments(history.cluster());
    }
  }
}
