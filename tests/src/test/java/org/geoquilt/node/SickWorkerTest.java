package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.geoquilt.session.SqlClient;
import org.geoquilt.storage.disk.FaultyDisk;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Through a real client, on workers whose disks hang, fail or lie. A query that waits never ends.
 */
@Tag("slow")
class SickWorkerTest {
  private static final String FULL = "No space left on device";
  private static final String SICK =
      "SELECT name, state FROM system.workers WHERE sickness IS NOT NULL";

  /** Too many groups for the gateway, so they pass through the workers' scratch files. */
  private static final String EXCHANGE =
      "SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM t GROUP BY id) g";

  private static final List<String> WORKERS = List.of("worker-1", "worker-2", "worker-3");

  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(WORKERS.size());
    analyst = new SqlClient(cluster.connect());
    create("t", 270_000);
  }

  private static void create(String table, int rows) throws SQLException {
    analyst.run(
        "CREATE TABLE %s AS SELECT id, ST_Point(id %% 97, id %% 89) AS geom FROM generate_series(1, %d) id"
            .formatted(table, rows));
  }

  @AfterEach
  void recover() {
    WORKERS.forEach(worker -> cluster.disk(worker).heal());
    cluster.disk("coordinator-1").heal();
    await("SELECT count(*) FROM system.workers WHERE state = 'up' AND sickness IS NULL", "3");
    await("SELECT min(healthy_replicas) FROM system.tiles", "3");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @Test
  void hungWritesStopNeitherAnExchangeNorALoad() throws SQLException {
    cluster.disk("worker-1").hangWrites();
    assertThat(analyst.run(EXCHANGE)).containsExactly("270000|270000");
    create("late", 1000);
    await(SICK, "worker-1|down");
    assertThat(analyst.run("SELECT count(*) FROM late")).containsExactly("1000");
  }

  /** Each operation ends before the disk would count as stalled. */
  @Test
  void testSlowDiskIsNotWaitedFor() throws SQLException {
    FaultyDisk disk = cluster.disk("worker-1");
    int before = disk.faults();
    disk.slowDown(Duration.ofMillis(700));
    assertThat(
            analyst.run(
                "SELECT count(*) FROM (SELECT FROM t GROUP BY repeat(md5(id::text), 32)) g"))
        .containsExactly("270000");
    assertThat(disk.faults() - before).isLessThan(300);
  }

  @Test
  void hungReadsStopNoJoin() throws SQLException {
    create("unread", 5000);
    await("SELECT min(healthy_replicas) FROM system.tiles", "3");
    cluster.disk("worker-2").hangReads();
    assertThat(
            analyst.run(
                "SELECT count(*) FROM unread a JOIN unread b ON ST_DWithin(a.geom, b.geom, 0.5)"))
        .containsExactly("5000");
  }

  @ParameterizedTest
  @ValueSource(strings = {FULL, "Read-only file system"})
  void aWorkerThatCannotWriteFailsNoQuery(String error) throws SQLException {
    cluster.disk("worker-3").failWrites(error);
    assertThat(analyst.run(EXCHANGE)).containsExactly("270000|270000");
  }

  @Test
  void aWorkersDamagedScratchFilesAreComputedAgainElsewhere() throws SQLException {
    FaultyDisk disk = cluster.disk("worker-2");
    int before = disk.faults();
    disk.damageScratchFiles(FaultyDisk.Damage.FLIPPED_BIT);
    while (disk.faults() == before) {
      assertThat(analyst.run(EXCHANGE)).containsExactly("270000|270000");
    }
  }

  @Test
  void aGatewaysDamagedScratchFileFailsTheLoad() {
    cluster.disk("coordinator-1").damageScratchFiles(FaultyDisk.Damage.FLIPPED_BIT);
    assertFails(
        "XX001",
        "INSERT INTO t SELECT id, ST_Point(random(), random()) FROM generate_series(1, 40000) id");
    await("SELECT count(*) FROM t", "270000");
  }

  @Test
  void aGatewayThatCannotWriteGivesTheCodeOfAFault() {
    cluster.disk("coordinator-1").failWrites("Too many open files");
    assertFails(
        "58000",
        "INSERT INTO t SELECT id, ST_Point(random(), random()) FROM generate_series(1, 40000) id");
  }

  @Test
  void withAllDisksFullRowsAreStillReadAndDropped() throws SQLException {
    create("spare", 1000);
    long part =
        cluster
            .node("coordinator-1")
            .catalog()
            .latest()
            .table("spare")
            .orElseThrow()
            .log()
            .listedParts()
            .findFirst()
            .orElseThrow()
            .id();
    WORKERS.forEach(worker -> cluster.disk(worker).failWrites(FULL));
    await(
        "SELECT count(*) FROM system.workers WHERE state = 'down' AND sickness LIKE '%space%'",
        "3");
    assertThat(analyst.run("SELECT count(*) FROM t")).containsExactly("270000");
    assertFails("53100", EXCHANGE);
    analyst.run("DROP TABLE spare");
    for (String worker : WORKERS) {
      File segments = cluster.directory(worker).resolve("segments").toFile();
      TestCluster.await(() -> segments.list((_, name) -> name.startsWith(part + "-")).length == 0);
    }
  }

  private static void await(String sql, String row) {
    TestCluster.await(() -> analyst.sees(sql, row));
  }

  private static void assertFails(String state, String sql) {
    assertThatThrownBy(() -> analyst.run(sql))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
  }
}
