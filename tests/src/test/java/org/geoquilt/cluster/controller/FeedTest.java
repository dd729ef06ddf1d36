package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.geoquilt.storage.layer.ChangeLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a steady feed of small changes leaves in the catalog and on the workers. */
@Tag("slow")
class FeedTest {
  private static final String TOTALS = "SELECT count(*), sum(id), sum(n) FROM spots";
  private static final String PAIRS =
      "SELECT count(*), sum(s.id * z.id + s.n) FROM spots s JOIN zones z ON ST_Intersects(z.geom, s.geom)";

  private final TestCluster cluster = new TestCluster(4);
  private SqlClient writer;

  @BeforeEach
  void createTables() throws SQLException {
    writer = new SqlClient(cluster.connect());
    writer.run("CREATE TABLE spots AS " + spots(0, 20_000));
    writer.run(
        "CREATE TABLE zones AS SELECT id, ST_Expand(ST_Point(id % 10 * 9, id / 10 * 9), 7) geom FROM generate_series(0, 99) id");
  }

  @AfterEach
  void stop() throws SQLException {
    writer.close();
    cluster.close();
  }

  private static String spots(int first, int count) {
    return "SELECT id, 0 n, ST_Point(id * 37 %% 89, id * 11 %% 83) geom FROM generate_series(%d, %d) id"
        .formatted(first, first + count - 1);
  }

  /** Each step adds 20 rows, and every fifth also adds 1 to the n of an old row. */
  private void feed(int step) throws SQLException {
    writer.run("INSERT INTO spots " + spots(20_000 + 20 * step, 20));
    if (step % 5 == 0) {
      writer.run("UPDATE spots SET n = n + 1 WHERE id = " + 19 * step);
    }
  }

  private static String totalsAfter(int steps) {
    long rows = 20_000 + 20L * steps;
    return "SELECT %d, %d, %d".formatted(rows, rows * (rows - 1) / 2, Math.ceilDiv(steps, 5));
  }

  private ChangeLog log() {
    return cluster.catalog().latest().requireTable("spots").log();
  }

  private int segmentFiles(int worker) {
    return cluster
        .directory("worker-" + worker)
        .resolve("segments")
        .toFile()
        .list((_, name) -> name.endsWith(".segment"))
        .length;
  }

  @Test
  void testOpenSnapshotsHoldBackNeitherMergesNorTheTrimmingOfTheLog() throws SQLException {
    Map<SqlClient, List<String>> readers = new LinkedHashMap<>();
    for (int step = 0; step < 200; step++) {
      feed(step);
      if (step % 40 == 7) {
        SqlClient reader = new SqlClient(cluster.connect());
        reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
        readers.put(reader, reader.run(PAIRS));
      }
    }

    TestCluster.await(
        () ->
            log().abridged().equals(log())
                && IntStream.rangeClosed(1, 4).allMatch(worker -> segmentFiles(worker) <= 5));

    for (Map.Entry<SqlClient, List<String>> reader : readers.entrySet()) {
      assertThat(reader.getKey().run(PAIRS)).isEqualTo(reader.getValue());
      reader.getKey().close();
    }
    assertThat(writer.run(TOTALS)).isEqualTo(writer.run(totalsAfter(200)));
  }

  @Test
  void testWorkerThatWasDownWhileTheLogWasTrimmedCatchesUp() throws SQLException {
    LayerWatch.awaitOneLayer(cluster, "spots");
    cluster.kill("worker-1");
    long lastSeen = log().version();
    int steps = 0;
    while (log().base() <= lastSeen) {
      feed(steps++);
    }
    List<String> pairs = writer.run(PAIRS);

    cluster.start("worker-1");
    TestCluster.await(() -> writer.sees("SELECT min(healthy_replicas) FROM system.tiles", "3"));
    cluster.kill("worker-2");
    cluster.kill("worker-3");

    assertThat(writer.run(TOTALS)).isEqualTo(writer.run(totalsAfter(steps)));
    assertThat(writer.run(PAIRS)).isEqualTo(pairs);
  }

  @Test
  void testAppendedTableSurvivesTheTrimmingOfItsLogAndARestartOfAllWorkers() throws SQLException {
    writer.run("CREATE TABLE incoming AS " + spots(20_000, 20));
    writer.run("INSERT INTO incoming " + spots(20_020, 30));
    writer.run("DELETE FROM incoming WHERE id >= 20040");
    writer.run("CALL system.append('incoming', 'spots')");
    writer.run("UPDATE spots SET n = 1 WHERE id = 20001");
    assertThat(writer.run(TOTALS)).isEqualTo(writer.run(totalsAfter(2)));

    TestCluster.await(
        () -> log().changes().stream().allMatch(change -> change.attached().isEmpty()));
    IntStream.rangeClosed(1, 4).forEach(worker -> cluster.kill("worker-" + worker));
    cluster.start("worker-1", "worker-2", "worker-3", "worker-4");

    assertThat(writer.run(TOTALS)).isEqualTo(writer.run(totalsAfter(2)));
  }
}
