package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;

import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.RemoteReplicas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.ReplicaSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The life of a read-only copy on a real cluster of two groups. */
@Tag("slow")
class ReadCopiesTest {
  private final TestCluster cluster = TestCluster.withWorkersOfOneCore(6);
  private final Catalog catalog = cluster.catalog();
  private final WorkerFanOut fanOut =
      new WorkerFanOut(
          catalog.members(), new RemoteReplicas(cluster.node("coordinator-1").routes()));
  private SqlClient sql;
  private ReadCopy copy;

  private static String spots(int first, int last) {
    return "SELECT id, ST_Point(id * 37 %% 89, id * 11 %% 83) geom FROM generate_series(%d, %d) id"
        .formatted(first, last);
  }

  @BeforeEach
  void load() throws SQLException {
    sql = new SqlClient(cluster.connect());
    sql.run("CREATE TABLE spots AS " + spots(1, 20_000));
    sql.run("CALL system.rebalance()");
    List<ReplicaSet> sets = catalog.latest().layout().replicaSets();
    copy =
        new ReadCopy(
            sets.getFirst().replicas(),
            sets.getLast().replicas().subList(0, 2),
            sets.getFirst().keys());
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  private void addReaders() {
    try (Lease lease = catalog.openWrite()) {
      for (String reader : copy.readers()) {
        catalog.update(
            lease,
            base ->
                new CatalogChange(base.withLayout(base.layout().withReader(reader, copy.keys()))));
      }
    }
    await(() -> copy.readers().stream().allMatch(reader -> heldBy(reader).contains(copy.keys())));
  }

  private KeyRanges heldBy(String worker) {
    Snapshot latest = catalog.latest();
    return fanOut.reports().held(worker, latest.logs().getFirst());
  }

  /**
   * Only the rows of one region are dear, and analysts ask until that region has had readers for a
   * while.
   */
  @Test
  void testHotMirrorsGetReadersUnasked() throws Exception {
    sql.run(
        """
        CREATE TABLE hot AS SELECT geom FROM system.tiles WHERE replicas = '%s';
        CREATE TABLE marks AS SELECT id, geom, id IN (SELECT s.id FROM spots s JOIN hot h ON ST_Intersects(ST_SetSRID(h.geom, 0), s.geom)) AS dear FROM spots s
        """
            .formatted(String.join(",", copy.replicas())));
    String query =
        "SELECT count(*), count(CASE WHEN dear AND id % 10 = 0 THEN ST_Buffer(geom, 1, 200) END) FROM marks";
    List<String> answer = sql.run(query);
    Callable<Void> analyst =
        () -> {
          try (SqlClient own = new SqlClient(cluster.connect())) {
            for (int withCopies = 0; withCopies < 10; ) {
              assertThat(own.run(query)).isEqualTo(answer);
              withCopies += catalog.latest().layout().readCopies().isEmpty() ? 0 : 1;
            }
          }
          return null;
        };

    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> ended : threads.invokeAll(Collections.nCopies(8, analyst))) {
        ended.get();
      }
    }

    assertThat(catalog.latest().layout().readCopies().getFirst().replicas())
        .isEqualTo(copy.replicas());
  }

  @Test
  void testReadersFollowLoadsButCountForNone() throws SQLException {
    addReaders();
    for (int first = 20_001; first < 20_500; first += 100) {
      sql.run("INSERT INTO spots " + spots(first, first + 99));
    }
    sql.run("DELETE FROM spots WHERE id % 1000 = 0");
    await(() -> copy.readers().stream().allMatch(reader -> heldBy(reader).contains(copy.keys())));

    copy.replicas().forEach(cluster::kill);

    assertThat(sql.failure("INSERT INTO spots " + spots(30_001, 30_100))).isEqualTo("58000");
  }

  @Test
  void testDrainedReaderLeavesTheLayout() throws SQLException {
    addReaders();

    sql.run("CALL system.drain('%s')".formatted(copy.readers().getFirst()));

    assertThat(catalog.latest().layout().workers()).doesNotContain(copy.readers().getFirst());
    assertThat(sql.run("SELECT count(*) FROM spots")).containsExactly("20000");
  }

  @Test
  void testForbiddenCopiesAreDroppedAndTheirRowsDeleted() throws SQLException {
    addReaders();

    sql.run("CALL system.follow_work('off')");

    await(() -> catalog.latest().layout().readCopies().isEmpty());
    await(() -> copy.readers().stream().noneMatch(reader -> heldBy(reader).contains(copy.keys())));
    assertThat(sql.run("SELECT count(*) FROM spots")).containsExactly("20000");
  }
}
