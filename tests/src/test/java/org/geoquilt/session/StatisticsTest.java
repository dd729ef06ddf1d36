package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.sql.SQLException;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

class StatisticsTest {
  @Test
  void everyWayOfWritingKeepsThem() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run(
          "CREATE TABLE t AS SELECT i % 4 AS kind, ST_Point(i, 1) AS geom FROM generate_series(1, 80) i");
      assertSeen(cluster, 80, 0.25);
      client.copy("t", "0,POINT(1 1)\n".repeat(20));
      assertSeen(cluster, 100, 0.4);
      client.run("SET geoquilt.small_write_rows = 0; INSERT INTO t SELECT 1, geom FROM t");
      assertSeen(cluster, 200, 0.2);
      client.run("BEGIN; INSERT INTO t TABLE t; ROLLBACK; ALTER TABLE t RENAME kind TO sort");
      assertSeen(cluster, 200, 0.2);
      client.run("CREATE TABLE staged AS SELECT 0 AS sort, geom FROM t");
      client.run("CALL system.append('staged', 't')");
      assertSeen(cluster, 400, 0.6);
      client.run("UPDATE t SET sort = 0");
      assertSeen(cluster, 400, 1);
      client.run("ALTER TABLE t ALTER sort TYPE text");
      assertThat(table(cluster).statistics().distribution(0, 400).orElseThrow().equalTo("0"))
          .isOne();
      client.run("TRUNCATE t");
      assertThat(table(cluster).statistics().bytes()).isZero();
    }
  }

  private static void assertSeen(TestCluster cluster, long rows, double zeros) {
    Table table = table(cluster);
    assertThat(table.statistics().rows()).isEqualTo(rows);
    assertThat(table.statistics().distribution(0, table.rows()).orElseThrow().equalTo(0L))
        .isCloseTo(zeros, within(1e-9));
  }

  private static Table table(TestCluster cluster) {
    try (SnapshotPin pin = cluster.catalog().pin()) {
      return pin.snapshot().requireTable("t");
    }
  }
}
