package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import org.geoquilt.cluster.controller.LayerWatch;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that history lasts for as long as it was set to. */
@Tag("slow")
class HistoryRetentionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void testRetentionOutlivesARestartWithoutTheVariable(int days) throws SQLException {
    try (TestCluster cluster = TestCluster.keepingHistoryFor(Duration.ofDays(days), 1, 1)) {
      cluster.unsetHistoryVariable();
      cluster.kill("coordinator-1");
      cluster.start("coordinator-1");
      try (SqlClient sql = new SqlClient(cluster.connect())) {
        // Only the new controller answers this.
        sql.run("CALL system.rebalance()");
        assertThat(sql.run("SELECT retention_seconds / 86400 FROM system.history"))
            .containsExactly(Integer.toString(days));
      }
    }
  }

  @Test
  void testAppendKeepsTheHistoryOfItsSource() throws SQLException {
    try (HistoryFixture history = new HistoryFixture(new TestCluster(2))) {
      String before =
          history.commit(
              "CREATE TABLE season AS SELECT i, ST_Point(i % 170, i % 83) FROM generate_series(1, 20000) i",
              "CREATE TABLE sightings (LIKE season)");
      history.commit(
          "CALL system.append('season', 'sightings')", "DELETE FROM sightings WHERE i > 1");
      LayerWatch.awaitOneLayer(history.cluster(), "sightings");
      history.commit("CALL system.restore_table('season', " + before + ")");
      assertThat(history.admin().run("SELECT count(*) FROM season, sightings"))
          .containsExactly("20000");
    }
  }

  @Test
  void testTruncationsCostOnlyTheirOwnTableItsHistory() throws SQLException {
    try (HistoryFixture history = new HistoryFixture(new TestCluster(1))) {
      String before =
          history.commit("CREATE TABLE nests AS SELECT 7", "CREATE TABLE busy AS SELECT 0");
      history.commit("DROP TABLE nests");
      for (int round = 0; round < 1001; round++) {
        history.admin().run("TRUNCATE busy; INSERT INTO busy VALUES (1)");
      }
      TestCluster.await(() -> history.cluster().catalog().latest().history().logs().size() <= 1000);
      assertThat(history.read(before, "TABLE nests")).containsExactly("7");
      assertThat(history.failureAs("geoquilt", before, "TABLE busy")).isEqualTo("72000");
    }
  }
}
